//! Records the answers of every way to pay, and compares each that says "unpaid" with the feed.
//!
//! A payment has up to three attempts at seeded times, so some are delayed or duplicated. Each attempt takes
//! one of two gateways with unequal tokens files, and computes its deadline anew.

use std::collections::HashMap;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use silverbrook_client::{Batcher, BatcherConfig, Client, Completion};
use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::{AccountId, Amount, Operation, Transfer};

use super::deadlines::compute_deadline;
use super::runs::start_ready_gateway;
use super::tokens::add_token;
use super::{Caller, RUNTIME};
use crate::epochs::library::create_batchers;
use crate::harness::{Output, Workspace, lock_machine};

const SEEDS: [u64; 2] = [1, 2];
const PAYMENTS_PER_ROUND: u64 = 24;
const DEADLINE_OFFSETS_MS: [Option<i64>; 6] =
    [Some(-50), Some(40), Some(300), Some(1_200), Some(30_000), None];
const ENTRY_POINTS: [EntryPoint; 8] = {
    use EntryPoint::*;
    [Transfers, Runs, Grants, KeylessTransfer, KeyedTransfer, GrantCommand, Submit, Library]
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum EntryPoint {
    Transfers,
    Runs,
    Grants,
    KeylessTransfer,
    KeyedTransfer,
    GrantCommand,
    Submit,
    Library,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Claim {
    Paid,
    /// No attempt executes, before or after this answer.
    Unpaid,
    /// No attempt had been reported as paid when this one began.
    UnpaidSoFar,
    None,
}

#[derive(Debug)]
struct Answer {
    entry_point: EntryPoint,
    reference: u64,
    claim: Claim,
    period: std::ops::Range<Instant>,
    text: String,
}

#[derive(Clone, Copy)]
struct Attempt {
    entry_point: EntryPoint,
    /// Also the amount, so that no two payments resemble each other.
    reference: u64,
    delay: Duration,
    gateway_index: usize,
    deadline_offset_ms: Option<i64>,
    /// `submit` may go on with a later deadline, so all attempts of a run have this one.
    run_deadline: Option<Timestamp>,
}

struct Payer<'a> {
    workspace: &'a Workspace,
    /// The second one's tokens file refuses every call.
    gateways: [Caller; 2],
    client: Client,
    batcher: Batcher,
    expires_at: Timestamp,
}

#[test]
fn no_payment_is_executed_before_or_after_an_answer_that_calls_it_unpaid() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,100000000\n1,1,0\n2,0,0\n");
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let token = add_token(&workspace, "desk --manage-grants");
    let text = workspace.read_file("tokens.toml").replace("read_only = false", "read_only = true");
    workspace.write_file("narrow.toml", text);
    let [(_wide, wide), (_narrow, narrow)] = ["tokens", "narrow"]
        .map(|name| start_ready_gateway(&workspace, name, &format!("--tokens {name}.toml")));
    let gateways = [wide, narrow].map(|caller| Caller { token: token.clone(), ..caller });
    // A stall outlasts this timeout.
    let config = BatcherConfig { timeout: Duration::from_millis(500), ..BatcherConfig::default() };
    let (client, [batcher]) =
        RUNTIME.block_on(async { create_batchers(&workspace, &devnet, [0], config) });
    let expires_at = compute_deadline(3_600_000);
    let payer = Payer { workspace: &workspace, gateways, client, batcher, expires_at };

    let mut answers = Vec::new();
    for seed in SEEDS {
        let mut rng = StdRng::seed_from_u64(seed);
        // Only the first round meets a ledger whose last batch has left the key window.
        if seed == SEEDS[0] {
            workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 1");
            sleep(Duration::from_millis(KEY_WINDOW_MS + 500));
        }
        for has_stall in [false, true] {
            let first_reference = 1000 * seed + PAYMENTS_PER_ROUND * u64::from(has_stall);
            let attempts = create_attempts(&mut rng, first_reference);
            let stall_delay = Duration::from_millis(rng.random_range(50..600));
            scope(|scope| {
                let threads = Vec::from_iter(
                    attempts.iter().map(|attempt| scope.spawn(|| payer.send_attempt(*attempt))),
                );
                if has_stall {
                    sleep(stall_delay);
                    (2..4).for_each(|index| devnet.send_signal(index, Signal::STOP));
                    sleep(Duration::from_secs(2));
                    (2..4).for_each(|index| devnet.send_signal(index, Signal::CONT));
                }
                answers.extend(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
            });
        }
    }

    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 2");
    let feed = payer.gateways[0].get_json("/v1/feed?limit=1000");
    let mut counts = HashMap::<u64, usize>::new();
    let entries = feed["entries"].as_array().unwrap().iter();
    for reference in entries.filter_map(|entry| entry["reference"].as_str()) {
        *counts.entry(reference.parse().unwrap()).or_default() += 1;
    }
    let is_violation = |answer: &&Answer| {
        let count = counts.get(&answer.reference).copied().unwrap_or(0);
        let is_earlier_payment = |other: &Answer| {
            (other.reference, other.claim) == (answer.reference, Claim::Paid)
                && other.period.end < answer.period.start
        };
        match answer.claim {
            Claim::Paid => count != 1,
            Claim::Unpaid => count != 0,
            Claim::UnpaidSoFar => answers.iter().any(is_earlier_payment),
            Claim::None => count > 1,
        }
    };
    let violations = Vec::from_iter(answers.iter().filter(is_violation));
    let texts =
        violations.iter().map(|it| format!("{:?} {}: {}", it.entry_point, it.reference, it.text));
    assert!(violations.is_empty(), "{}", Vec::from_iter(texts).join("\n"));
    for claim in [Claim::Paid, Claim::Unpaid] {
        assert!(answers.iter().any(|answer| answer.claim == claim), "no answer is {claim:?}");
    }
}

fn create_attempts(rng: &mut StdRng, first_reference: u64) -> Vec<Attempt> {
    let mut attempts = Vec::new();
    let references = first_reference..first_reference + PAYMENTS_PER_ROUND;
    for (reference, entry_point) in references.zip(ENTRY_POINTS.into_iter().cycle()) {
        let run_deadline = DEADLINE_OFFSETS_MS.choose(rng).unwrap().map(compute_deadline);
        let attempt_count = match entry_point {
            // Without a key, a second attempt is another payment.
            EntryPoint::KeylessTransfer | EntryPoint::Library => 1,
            EntryPoint::Transfers | EntryPoint::Runs | EntryPoint::Grants => 3,
            EntryPoint::KeyedTransfer | EntryPoint::GrantCommand | EntryPoint::Submit => 2,
        };
        attempts.extend((0..attempt_count).map(|index| Attempt {
            entry_point,
            reference,
            delay: Duration::from_millis(rng.random_range(0..=index * 1_500)),
            gateway_index: usize::from(rng.random_ratio(1, 3)),
            deadline_offset_ms: *DEADLINE_OFFSETS_MS.choose(rng).unwrap(),
            run_deadline,
        }));
    }
    attempts
}

impl Payer<'_> {
    fn send_attempt(&self, attempt: Attempt) -> Vec<Answer> {
        let Attempt { entry_point, reference, .. } = attempt;
        sleep(attempt.delay);
        let mut answers = Vec::new();
        let mut record_answer = |send: &dyn Fn() -> (Claim, String)| {
            let (start, (claim, text)) = (Instant::now(), send());
            let period = start..Instant::now();
            answers.push(Answer { entry_point, reference, claim, period, text: text.clone() });
            text
        };
        let deadline = attempt.deadline_offset_ms.map(compute_deadline);
        let (gateway, key) = (&self.gateways[attempt.gateway_index], format!("key-{reference}"));
        let transfer =
            format!("transfer --from 0 --to 1 --amount {reference} --reference {reference}");
        let file = format!("from,to,amount,reference\n0,1,{reference},{reference}\n");
        let post = |path: &str, body: String| {
            let call = gateway.create_post(path, &key, body);
            let response = RUNTIME.block_on(async { call.send().await }).unwrap();
            let (status, text) = (response.status().as_u16(), RUNTIME.block_on(response.text()));
            (convert_status(status), text.unwrap())
        };
        let text = record_answer(&|| match entry_point {
            EntryPoint::Transfers => {
                let amount = reference.to_string();
                let leg = json!({ "from": 0, "to": 1, "amount": amount, "reference": amount });
                post(
                    "/v1/transfers",
                    json!({ "transfers": [leg], "deadline": deadline }).to_string(),
                )
            }
            EntryPoint::Runs => {
                let query = deadline.map_or(String::new(), |time| format!("?deadline={time}"));
                post(&format!("/v1/runs{query}"), file.clone())
            }
            EntryPoint::Grants => {
                let body = json!({
                    "account": 2, "grantee": 1, "is_locked": false, "expires_at": self.expires_at,
                    "reference": reference.to_string(), "deadline": deadline,
                });
                post("/v1/grants", body.to_string())
            }
            EntryPoint::KeylessTransfer => self.run_command(&transfer, deadline),
            EntryPoint::KeyedTransfer => {
                self.run_command(&format!("{transfer} --key {key}"), deadline)
            }
            EntryPoint::GrantCommand => {
                let terms = format!("--account 2 --grantee 1 --expires-at {}", self.expires_at);
                let command = format!("grant create {terms} --reference {reference} --key {key}");
                self.run_command(&command, deadline)
            }
            EntryPoint::Submit => {
                let path = format!("{reference}-{}.csv", attempt.delay.as_millis());
                self.workspace.write_file(&path, &file);
                let command = format!("submit --transfers {path} --key {key}");
                self.run_command(&command, attempt.run_deadline)
            }
            EntryPoint::Library => RUNTIME.block_on(self.submit_operation(reference, deadline)),
        });
        match entry_point {
            EntryPoint::Transfers | EntryPoint::Runs | EntryPoint::Grants => {
                record_answer(&|| {
                    let response = gateway.get_json(&format!("/v1/submissions/{key}"));
                    let status = response["status"].as_u64().unwrap_or(200);
                    (convert_status(status as u16), response.to_string())
                });
            }
            EntryPoint::KeylessTransfer if text.contains("deadline_passed") => {
                let result: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
                let retry = format!("{transfer} --key {}", result["key"].as_str().unwrap());
                record_answer(&|| self.run_command(&retry, None));
            }
            _ => {}
        }
        answers
    }

    fn run_command(&self, command: &str, deadline: Option<Timestamp>) -> (Claim, String) {
        let flag = deadline.map_or(String::new(), |time| format!(" --deadline {time}"));
        let arguments = format!("{command} --cluster net{flag}");
        let Output { code, stdout, stderr } = self.workspace.run_command(&arguments);
        // A command without a key has no other attempt.
        let is_only_attempt = !command.contains("--key");
        let claim = match code {
            0 => Claim::Paid,
            _ if stdout.contains("deadline_passed") => Claim::Unpaid,
            _ if stdout.contains("\"unknown\"") => Claim::None,
            _ if stderr.contains("--deadline has passed") || is_only_attempt => Claim::Unpaid,
            _ => Claim::UnpaidSoFar,
        };
        (claim, stdout + &stderr)
    }

    async fn submit_operation(
        &self,
        reference: u64,
        deadline: Option<Timestamp>,
    ) -> (Claim, String) {
        let (to, amount) = (AccountId(1), Amount(reference));
        let operations =
            vec![Operation::Transfer(Transfer { to, amount, reference, ..Transfer::default() })];
        let deadline_ms = deadline.map(|time| time.as_millisecond() as u64);
        let mut completion =
            self.batcher.submit_with_deadline(operations.clone(), deadline_ms).await.unwrap();
        if let Completion::Unknown { request, .. } = completion {
            completion = self.client.submit_request(request, Duration::from_secs(120)).await;
        }
        match completion {
            Completion::Saved(saved) => {
                assert_eq!(saved.operations(), operations);
                (Claim::Paid, "saved".to_owned())
            }
            Completion::Expired => (Claim::Unpaid, "expired".to_owned()),
            Completion::Unknown { cause, .. } => (Claim::None, cause),
        }
    }
}

fn convert_status(status: u16) -> Claim {
    match status {
        200 => Claim::Paid,
        403 | 409 => Claim::Unpaid,
        404 | 422 => Claim::UnpaidSoFar,
        _ => Claim::None,
    }
}
