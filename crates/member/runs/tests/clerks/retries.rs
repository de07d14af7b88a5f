//! A corrected, repeated or rewritten file pays each of its rows once, whatever became of the index.

use std::path::Path;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_runs::*;

use crate::PlantedBug;
use crate::job::Row;
use crate::ledger::{DAY, MockLedger};
use crate::office::{create_call, create_index};

const HEADER: &str = "from,to,amount,reference,id,linked\n";

pub struct Host {
    pub ledger: MockLedger,
    pub index: Index,
}

impl Host {
    pub fn new() -> Self {
        Self { ledger: MockLedger::new(0, None), index: create_index() }
    }

    /// `command` is the run's name and any flags. Stops before the steps that follow the result.
    async fn send_file(
        &self,
        command: &str,
        text: &str,
    ) -> Result<(PaymentFile, RunResult), String> {
        let file = PaymentFile::parse(text.as_bytes(), None)?;
        let intent = Intent {
            name: file.select_run(command.split(' ').next().unwrap().parse().ok())?,
            is_repeat: command.contains("--repeat"),
            skips_paid: command.contains("--skip-paid"),
            earliest_payment_ms: 0,
        };
        let options = RunOptions {
            intent,
            nonce: rand::random(),
            is_dry_run: command.contains("--dry-run"),
            allows_partial: command.contains("--allow-partial"),
            concurrency: None,
            timeout: DAY,
        };
        let payment = pay_run(&self.ledger, &self.index, &file, &options, drop);
        let result = self.ledger.run_beside(payment).await.map_err(|error| error.to_string())?;
        Ok((file, result))
    }

    /// Returns the number of rows that the command paid, and its file of rejected rows.
    pub async fn submit_file(&self, command: &str, text: &str) -> Result<(usize, String), String> {
        let (file, result) = self.send_file(command, text).await?;
        index_run(&self.ledger, &self.index, &result).await.unwrap();
        if let Some(found) =
            ConcurrentPayments::find_for_run(&self.ledger, &self.index, &file, &result)
                .await
                .unwrap()
        {
            return Err(found.to_string());
        }
        let mut rejected = Vec::new();
        file.write_rejected_rows(&result, &mut rejected).unwrap();
        let is_paid_now =
            |row: &&RowState| matches!(row.get_payer(), Some(Payer::ThisCommand { .. }));
        Ok((result.rows.iter().filter(is_paid_now).count(), String::from_utf8(rejected).unwrap()))
    }

    /// An expected error is a part of the message.
    pub async fn expect_rows(&self, command: &str, rows: &str, expected: Result<usize, &str>) {
        match (self.submit_file(command, &format_file(rows)).await, expected) {
            (Err(message), Err(expected)) => {
                assert!(message.contains(expected), "{rows}: {message}")
            }
            (actual, expected) => {
                assert_eq!(actual.map(|(count, _)| count), expected.map_err(String::from), "{rows}")
            }
        }
    }

    fn pay_with_key(&self, to: u32, amount: u64, reference: &str) {
        let row = Row { credit: (to, amount), reference: reference.to_owned(), ..Row::default() };
        self.ledger.execute_call(create_call(&row));
    }
}

/// A row of `rows` may omit its last cells.
pub fn format_file(rows: &str) -> String {
    let pad_row = |row: &str| row.split(',').pad_using(6, |_| "").join(",") + "\n";
    HEADER.to_owned() + &rows.lines().map(pad_row).join("")
}

#[tokio::test(start_paused = true)]
async fn ids_of_every_row_and_script_decide_before_contents() {
    let (resembles, changed) = (Err("resemble earlier payments"), Err("changed or missing"));
    let group = "0,4,2,,fee-1,true\n0,3,5,,rent-1";
    for (first, command, second, expected) in [
        (group, "b", "0,3,5,Reminder,rent-1", resembles),
        ("0,3,5,Reminder,rent-1", "b", group, resembles),
        (group, "b", "0,4,2,,fee-2,true\n0,3,5,,rent-2", Ok(2)),
        (group, "a", "0,4,2,,fee-2,true\n0,3,5,,rent-2", changed),
        (group, "a --skip-paid", "0,4,2,,fee-1,true\n0,3,5,,rent-2", changed),
        (group, "a", "0,3,5,,rent-1,true\n0,4,2,,fee-1", Ok(0)),
        (group, "b", "0,5,1,,x,true\n0,5,2,,y\n0,5,3,,y", Err("as on line 3")),
        ("0,3,5,,0001", "a", "0,3,5,,0002", changed),
        ("0,3,5,,0001", "a", "0,3,5,,1", Ok(0)),
        ("0,3,5,,0001", "b --skip-paid", "0,3,5,,0002", Ok(1)),
        ("0,3,5,,2027-02", "a", "0,3,5,,2027-03", changed),
        ("0,3,5,,2027-02", "b --skip-paid", "0,3,5,,2027-03", resembles),
        ("0,3,5,,наем-май-2027", "b", "0,3,5,,наем-юни-2027", Ok(1)),
        ("0,3,5,,наем-май-2027", "b", "0,4,6,,НАЕМ МАЙ 2027", resembles),
        ("0,3,5,,Möller-1", "b", "0,3,5,,Mu\u{308}ller-1", Ok(1)),
        ("0,3,5,,T-17Б", "b", "0,3,5,,T-17", Ok(1)),
        ("0,3,5,,Zähler-1", "b", "0,3,5,,Z?hler-1", resembles),
        ("0,3,5,,ZÃ¤hler-1", "b", "0,3,5,,Zähler-1", resembles),
        ("0,3,5,Α-17", "b --skip-paid", "0,3,5,Β-17", Ok(1)),
        ("0,3,5,INV-2027-0153", "b", "0,3,5,INV20270153", resembles),
        ("0,3,5,INV-2027-0153", "b --skip-paid", "0,3,5,INV20270153", resembles),
        ("0,3,5,0004711", "b --skip-paid", "0,3,5,0004712", Ok(1)),
        ("0,3,5,January 2027", "b --skip-paid", "0,3,5,February 2027", Ok(1)),
        ("0,3,5,1/2/27", "b --skip-paid", "0,3,5,2/1/27", resembles),
        ("0,3,5,2027-02", "b --skip-paid", "0,3,5,INV-2", resembles),
        ("0,3,5,543058439932118923", "b --skip-paid", "0,3,5,543058439932119000", resembles),
        ("0,3,5,543058439932118923", "b --skip-paid", "0,3,5,543058439932120000", resembles),
        ("0,3,5,Fee,SET-100001", "b", "0,3,5,Fee,SET-100002", Ok(1)),
        ("0,3,5,INV-1,FCR+15", "b", "0,3,5,INV-2,FCR-15", Ok(1)),
        ("0,3,5,INV-1,5gXyZaA", "b", "0,3,5,INV-2,5gXyZaa", Ok(1)),
        ("0,3,5,INV-1,5GXYZAA", "b", "0,3,5,INV-2,5gXyZaa", resembles),
        ("0,3,5,INV-1,pay-17", "b --skip-paid", "0,3,5,INV-2,PAY 17", resembles),
        ("0,3,5,INV-1,PayRun-17", "b", "0,3,5,INV-2,PayRun17", resembles),
        ("0,3,5,Rent,A-17", "b", "0,3,5,Rent,Å-17", Ok(1)),
        ("0,3,5,Rent,rent-flat-20Б", "b", "0,3,5,Fee,rent-flat-20", Ok(1)),
        ("0,3,5,2027010900000010", "b --skip-paid", "0,3,5,2027010900000011", resembles),
        ("0,3,5,INV-1,0015", "b", "0,3,5,INV-2,15", resembles),
        ("0,3,5,,XyZaA", "b --skip-paid", "0,3,5,,XyZaa", resembles),
        ("0,3,5,INV-1-12", "b --skip-paid", "0,3,5,INV-11-2", Ok(1)),
    ] {
        let host = Host::new();
        host.expect_rows("a", first, Ok(first.lines().count())).await;
        Host { index: create_index(), ..host }.expect_rows(command, second, expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn id_whose_letters_were_replaced_only_refuses_a_row() {
    for ids in [
        ["Zähler 7", "Z_hler 7"],
        ["Zähler 7", "Z HLER 7"],
        ["Café 7", "Caf- 7"],
        ["Аренда март", "РђСЂРµРЅРґР° РјР°СЂС‚"],
        ["Zähler 7", "Zõhler 7"],
        ["TĚŽBA 17", "TE\u{30c}Z\u{30c}BA 17"],
        ["наем-май-2027", "____-___-2027"],
        ["Zähler 7", "zšhler 7"],
        ["ZÄHLER 7", "ZŠhler 7"],
        ["Zähler-Müll 7", "ZŠHLER-MŸLL 7"],
        ["Zähler-Müll 7", "zšhler-mÿll 7"],
        ["Dvor\u{30c}a\u{301}k 17", "DVOØÁK 17"],
    ] {
        for ([first, second], link) in
            [ids, [ids[1], ids[0]]].into_iter().cartesian_product(["", ",true\n0,4,1,,fee-1"])
        {
            let (host, first) = (Host::new(), format!("0,3,5,Rent,{first}{link}"));
            host.expect_rows("a", &first, Ok(first.lines().count())).await;
            host.expect_rows("b --skip-paid", &format!("0,3,5,Rent,{second}"), Err("resemble"))
                .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn largest_linked_group_records_all_ids_beside_a_full_checkpoint() {
    let host = Host::new();
    for index in 0..200 {
        host.expect_rows(&format!("old-{index}"), &format!("0,4,1,A-{index},a-{index}"), Ok(1))
            .await;
    }
    tokio::time::sleep(DAY).await;
    let mut rows =
        (0..1024).map(|index| format!("0,3,1,Grid fee {index},b-{index},{}", index < 1023));
    host.expect_rows(&"x".repeat(255), &rows.join("\n"), Ok(1024)).await;
    host.expect_rows("next", "0,5,9,Other,b-1023", Err("for \"Grid fee 1023\"")).await;
}

#[tokio::test(start_paused = true)]
async fn keyed_payment_refuses_a_row_with_its_rewritten_reference() {
    for (reference, cell) in [("4711.00", "4711.00"), ("2027-02-01", "46419"), ("10:30", "1")] {
        let host = Host::new();
        host.pay_with_key(3, 5, reference);
        host.expect_rows("a", &format!("0,3,5,{cell}"), Err("1 of 1 rows")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn payment_in_no_lane_is_not_taken_for_one_with_another_key() {
    let host = Host::new();
    let calls = [(3, "INV-17"), (4, "")].map(|(to, reference)| {
        create_call(&Row { credit: (to, 5), reference: reference.to_owned(), ..Row::default() })
    });
    let intent = Intent::default();
    let check_call = || check_keyed_call(&host.ledger, &host.index, &calls[0], &intent);
    calls.iter().for_each(|call| drop(host.ledger.execute_call(call.clone())));
    assert!(check_call().await.is_ok());
    host.expect_rows("a --dry-run", "0,4,5", Ok(0)).await;
    calls.iter().for_each(|call| drop(host.ledger.execute_keyless_call(call.clone())));
    assert!(matches!(check_call().await, Err(RunError::Doubt(_))));
    host.expect_rows("a", "0,4,5", Err("without a key")).await;
}

#[tokio::test(start_paused = true)]
async fn skip_paid_reaches_one_verdict_in_every_row_order() {
    let paid = (1..=10).map(|number| format!("0,3,5,INV-{number}")).collect_vec();
    let emptied = [vec!["0,3,5".to_owned(); 3], paid[3..].to_vec()].concat();
    let convert = |rows: [&str; 2]| rows.map(String::from).to_vec();
    for (first, mut second, expected) in [
        (paid.join("\n"), emptied, Ok(0)),
        ("0,3,5,INV-1\n0,3,5,2027-02-01".to_owned(), convert(["0,3,5", "0,3,5,1.2.2027"]), Ok(0)),
        (
            "0,3,5,INV-1\n0,3,5,2027-02-01".to_owned(),
            convert(["0,3,5", "0,3,5,46419"]),
            Err("2 of 2 rows"),
        ),
        ("0,3,5".to_owned(), convert(["0,3,5,INV-1", "0,3,5,INV-2"]), Err("2 of 2 rows")),
    ] {
        for _ in 0..second.len() {
            let host = Host::new();
            host.expect_rows("a", &first, Ok(first.lines().count())).await;
            host.expect_rows("b --skip-paid", &second.join("\n"), expected).await;
            second.rotate_left(1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_job_does_not_issue_a_corrected_row_again() {
    let (host, job) = (Host::new(), "a --allow-partial --skip-paid");
    let [first, retyped] = [99, 98].map(|payee| format!("0,4,7,Fee\n0,{payee},5,INV-18"));
    let (_, rejected) = host.submit_file(job, &format_file(&first)).await.unwrap();
    assert_eq!(host.submit_file("", &rejected.replace("0,99,", "0,3,")).await.unwrap().0, 1);
    host.expect_rows(job, &first, Err("line 3 (amount 5) resembles 5")).await;
    let (_, rejected) = host.submit_file(job, &format_file(&retyped)).await.unwrap();
    let refusal = host.submit_file("", &rejected.replace("0,98,", "0,3,")).await.unwrap_err();
    assert!(refusal.contains("1 of 1 rows resemble"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn row_that_is_corrected_in_the_whole_file_is_compared_with_its_run() {
    for (payee, expected) in [(3, Err("1 of 2 rows resemble")), (4, Ok(1))] {
        let host = Host::new();
        host.expect_rows("a --allow-partial", "0,3,5,INV-18\n0,99,5,INV-18", Ok(1)).await;
        let corrected = format!("0,3,5,INV-18\n0,{payee},5,INV-18");
        host.expect_rows("a", &corrected, expected).await;
        host.expect_rows("a --repeat", &corrected, Ok(expected.is_err().into())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rejected_rows_of_a_gateway_are_retried_like_any_file() {
    let (host, text) = (Host::new(), REJECTED_COLUMNS.join(",") + "\n0,3,5,INV-1,false,2,,,\n");
    for expected_count in [1, 0] {
        assert_eq!(host.submit_file("a", &text).await.unwrap().0, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_rejected_run_pays_a_part_only_with_the_flag() {
    let (host, rows) = (Host::new(), "2,3,100\n2,4,100\n2,5,100");
    host.expect_rows("a", rows, Ok(0)).await;
    host.pay_with_key(2, 250, "");
    host.expect_rows("a", rows, Ok(0)).await;
    host.expect_rows("a --allow-partial", rows, Ok(2)).await;
}

#[tokio::test(start_paused = true)]
async fn retry_reports_the_concurrent_payment_that_its_first_attempt_did_not() {
    let (host, rows) = (Host::new(), "0,3,5,INV-18");
    host.ledger.stall_ordering(Duration::from_secs(3));
    let payment = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        host.pay_with_key(3, 5, "INV18");
    };
    let text = format_file(rows);
    tokio::join!(host.send_file("a", &text), payment).0.unwrap();
    Host { index: create_index(), ..host }.expect_rows("a", rows, Err("at the same time")).await;
}

#[tokio::test(start_paused = true)]
async fn retry_does_not_report_a_payment_that_its_first_attempt_had_passed() {
    // Like an earlier release with a narrower comparison, the first attempt finds no resemblance.
    let ledger = MockLedger::new(0, Some(PlantedBug::IgnoresTransfers));
    let (host, rows) = (Host { ledger, index: create_index() }, "0,3,55,2027-001");
    host.pay_with_key(3, 100, "2027001");
    host.expect_rows("a", rows, Ok(1)).await;
    host.ledger.remove_bug();
    Host { index: create_index(), ..host }.expect_rows("a", rows, Ok(0)).await;
}

#[tokio::test(start_paused = true)]
async fn row_that_executes_despite_a_row_guard_is_reported_as_paid() {
    let ledger = MockLedger::new(0, Some(PlantedBug::IgnoresRowGuards));
    let host = Host { ledger, index: create_index() };
    host.ledger.stall_ordering(Duration::from_secs(4));
    let payment = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let call =
            create_call(&Row { credit: (3, 5), reference: "INV-18".to_owned(), ..Row::default() });
        let guard = create_call_guard(&create_index(), &call, Some(Default::default()), 0);
        host.ledger.execute_guarded_call(call, &guard.unwrap());
    };
    tokio::join!(host.expect_rows("a", "0,3,5,INV-18", Err("at the same time")), payment);
}

#[tokio::test(start_paused = true)]
async fn run_stops_before_a_row_that_a_key_has_paid_since_it_began() {
    let host = Host::new();
    let rows = (0..2000).map(|index| format!("0,4,1,R-{index}\n")).join("") + "0,3,5,INV-18";
    let payment = async {
        while host.ledger.get_balance(4) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        host.pay_with_key(3, 5, "inv 18");
    };
    let text = format_file(&rows);
    let (_, result) = tokio::join!(host.send_file("a", &text), payment).0.unwrap();
    assert!(matches!(result.end, RunEnd::Failed(RunError::Doubt(_))), "{:?}", result.end);
    host.submit_file("a --skip-paid", &text).await.unwrap();
    assert_eq!([3, 4].map(|account| host.ledger.get_balance(account)), [5, 2000]);
}

#[tokio::test(start_paused = true)]
async fn preempted_run_has_the_outcomes_of_file_order() {
    // The second of these rows makes the run plan again, and the first does not.
    for other_row in ["0,8,7,Other", "0,4,1,R-1"] {
        let host = Host::new();
        let rows = (0..3000).map(|index| format!("0,4,1,R-{index}\n")).join("");
        let text = format_file(&format!("2,5,100,First\n0,2,100,Funds\n{rows}2,6,100,Last"));
        let other_run = async {
            while host.ledger.get_balance(4) == 0 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let other = Host { ledger: host.ledger.clone(), index: create_index() };
            other.expect_rows("b --repeat", other_row, Ok(1)).await;
            assert!(host.ledger.get_balance(4) < 3000, "the run was not preempted");
        };
        tokio::join!(host.send_file("a --allow-partial", &text), other_run).0.unwrap();
        assert_eq!([5, 6].map(|account| host.ledger.get_balance(account)), [0, 100]);
        // The first plans read 5 and 2 accounts. A later one reads only the 2 payers.
        assert_eq!(host.ledger.get_account_read_count(), 9);
    }
}

#[tokio::test(start_paused = true)]
async fn unnamed_repeat_that_was_killed_is_refused_on_another_host() {
    let (host, rows) = (Host::new(), "0,3,5,Rent");
    host.send_file(" --repeat", &format_file(rows)).await.unwrap();
    host.pay_with_key(3, 5, "Rent");
    let other = Host { index: create_index(), ..host };
    other.expect_rows(" --repeat", rows, Err("did not finish, or ran on another host")).await;
}

#[tokio::test(start_paused = true)]
async fn uuids_with_one_first_id_name_two_runs() {
    let host = Host::new();
    let names = ["01a2f499-0a00-7b3a-9046-622b8376f049", "01a2f499-0a00-79fc-a307-7a6c0807251f"];
    for (names, expected_count) in [(names.map(String::from), 1), (names.map(str::to_uppercase), 0)]
    {
        for name in names {
            host.expect_rows(&format!("{name} --repeat"), "0,3,5", Ok(expected_count)).await;
        }
    }
    let runs = host.index.list_runs().unwrap();
    assert_eq!(runs.iter().map(|run| run.name.to_string()).collect_vec(), names);
}

#[tokio::test(start_paused = true)]
async fn restart_of_the_ledger_rewinds_the_index_and_keeps_its_pruned_payments() {
    let host = Host::new();
    host.expect_rows("old", "0,3,5,INV-1", Ok(1)).await;
    tokio::time::sleep(2 * DAY).await;
    let other = Host { ledger: host.ledger.clone(), index: create_index() };
    other.expect_rows("kept", "0,3,6,INV-2", Ok(1)).await;
    host.ledger.prune_history(DAY);
    let height = other.index.synchronize_payments(&host.ledger).await.unwrap().height;
    (0..100).for_each(|_| host.pay_with_key(8, 1, ""));
    host.expect_rows("lost", "0,3,7,INV-3", Ok(1)).await;
    host.ledger.restart_at(height);
    other.expect_rows("rent", "0,3,8,INV-4", Ok(1)).await;
    (0..200).for_each(|_| host.pay_with_key(8, 1, ""));

    host.expect_rows("rent", "0,3,8,INV-4", Ok(0)).await;
    host.expect_rows("lost", "0,3,7,INV-3", Ok(1)).await;
    host.expect_rows("old", "0,3,5,INV-1", Ok(0)).await;
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_of_the_index_makes_a_paid_row_due() {
    let (directory, ledger) = (tempfile::tempdir().unwrap(), MockLedger::new(0, None));
    let (path, rows) =
        (directory.path().join(Index::FILE_NAME), "0,3,5,INV-1,a-1\n0,4,6\n0,5,7,4711");
    let open_host = || Index::open(&path, DAY).map(|index| Host { ledger: ledger.clone(), index });
    open_host().unwrap().expect_rows("a", rows, Ok(3)).await;
    let (intact, mut error_count) = (std::fs::read(&path).unwrap(), 0);
    // The first page holds only the schema.
    for offset in intact.iter().positions(|&byte| byte != 0).filter(|&offset| offset >= 4096) {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1 << (offset % 8);
        std::fs::write(&path, bytes).unwrap();
        let Ok(host) = open_host() else { continue };
        for command in ["a --dry-run", "b --dry-run --skip-paid"] {
            match host.send_file(command, &format_file(rows)).await {
                Ok((_, result)) => {
                    assert!(
                        result.rows.iter().all(|row| row.get_payer().is_some()),
                        "{command}: {offset}"
                    )
                }
                Err(_) => error_count += 1,
            }
        }
    }
    assert!(error_count > 100, "{error_count}");
}

#[test]
fn index_opens_with_any_timeout() {
    assert!(Index::open(Path::new(":memory:"), Duration::MAX).is_ok());
}

#[tokio::test(start_paused = true)]
async fn new_host_lists_pruned_runs_after_only_keyed_transfers() {
    let call = create_call(&Row { credit: (4, 1), ..Row::default() });
    for (run_count, fits_in_one_call) in [(2, true), (300, false)] {
        let Host { ledger, index } = &{
            let host = Host::new();
            for number in 0..run_count {
                host.expect_rows(&format!("a-{number}"), &format!("0,3,5,INV-{number}"), Ok(1))
                    .await;
            }
            host
        };
        for _ in 0..30 {
            tokio::time::sleep(DAY).await;
            let create_guard =
                || create_call_guard(index, &call, None, ledger.get_time_ms()).unwrap();
            let saved = ledger.execute_guarded_call(call.clone(), &create_guard());
            finish_call(index, &call, &CallEnd::Saved(saved)).unwrap();
            assert!(create_guard().attachment.is_empty());
        }
        ledger.prune_history(20 * DAY);
        let new_index = create_index();
        for index in [index, &new_index] {
            index.synchronize_payments(ledger).await.unwrap();
            let amounts = index.list_runs().unwrap().iter().map(|run| run.amount).collect_vec();
            assert_eq!(amounts, vec![5; run_count]);
        }
        assert_eq!(new_index.find_uncovered_gap().unwrap().is_none(), fits_in_one_call);
    }
}

// A known failure: a gateway's payment does not record the earlier runs again.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a new host lists no run")]
async fn new_host_lists_a_pruned_run_after_only_keyed_payments() {
    let host = Host::new();
    host.expect_rows("a", "0,3,5,INV-1", Ok(1)).await;
    tokio::time::sleep(2 * DAY).await;
    host.pay_with_key(4, 1, "");
    host.ledger.prune_history(DAY);
    let index = create_index();
    index.synchronize_payments(&host.ledger).await.unwrap();
    assert!(!index.list_runs().unwrap().is_empty(), "a new host lists no run");
}
