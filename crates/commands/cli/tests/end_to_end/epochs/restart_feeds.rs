//! A feed's cursor across a restart of the ledger.

use std::io::{PipeReader, Read};

use axum::body::to_bytes;
use axum::http::Version;
use silverbrook_api::server::respond_with_statement;
use silverbrook_api::{StatementFormat, StatementPage, StatementQuery};
use silverbrook_types::{EpochHistory, GenesisDescriptor, Height};

use super::restart::{propose_restart, wait_for_height};
use super::restart_evidence::{
    complete_restart, halt_ledger, restart_without_seals, start_with_backup,
};
use super::{rotate_key, submit_transfer};
use crate::gateway::{CREATE, Caller, start_gateway, start_gateway_in};
use crate::harness::{Devnet, Process, Workspace, lock_machine, wait_until};

const FEED: &str = "feed --cluster net --member 0 --timeout 300";

/// Halts the ledger at `height`, and restarts it. Returns the height of the restart.
pub(super) fn restart_ledger(
    workspace: &Workspace,
    devnet: &mut Devnet,
    height: u64,
    lost: &[usize],
) -> u64 {
    halt_ledger(workspace, devnet, height, lost);
    let proposer = (0..4).max_by_key(|&index| propose_restart(workspace, index)).unwrap();
    let restart_height = propose_restart(workspace, proposer);
    complete_restart(workspace, devnet, "--discard-through 1000");
    restart_height
}

fn wait_for_line_or_exit(feed: &mut Process, height: u64) {
    wait_until("the feed prints the transfer or exits", || {
        !feed.is_running() || feed.read_log().contains(&format!(r#""next_cursor":"{height}-"#))
    });
}

/// Returns the height of the first transfer above `height`.
pub(super) fn submit_transfers_past(workspace: &Workspace, height: u64) -> u64 {
    std::iter::repeat_with(|| submit_transfer(workspace, 0, ""))
        .find(|&saved| saved > height)
        .unwrap()
}

#[test]
fn running_feed_continues_across_a_restart_unless_it_discards_a_verified_height() {
    for lost in [&[0, 1, 2, 3][..], &[]] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        let (mut devnet, _) = start_with_backup(&workspace);
        let mut feed = workspace.start_command(&format!("{FEED} --follow"));
        let height = submit_transfer(&workspace, 0, "");
        wait_for_line_or_exit(&mut feed, height);
        let restart_height = restart_ledger(&workspace, &mut devnet, height, lost);
        wait_for_line_or_exit(&mut feed, submit_transfers_past(&workspace, height));
        assert_eq!(feed.is_running(), lost.is_empty(), "{}", feed.read_log());
        if !lost.is_empty() {
            assert_eq!(feed.wait_for_exit(), Some(1));
            assert!(feed.read_log().contains(&format!("restarted after height {restart_height}")));
        }
    }
}

#[test]
fn running_feed_names_a_restart_that_discards_a_seal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let mut feed = workspace.start_command(&format!("{FEED} --follow"));
    rotate_key(&workspace, 2, "transfer");
    let height = submit_transfer(&workspace, 0, "");
    wait_for_line_or_exit(&mut feed, height);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    restart_without_seals(&workspace, &mut devnet);
    wait_until("the feed exits", || !feed.is_running());
    assert_eq!(feed.wait_for_exit(), Some(1));
    assert!(feed.read_log().contains("restart has discarded a seal"), "{}", feed.read_log());
}

/// Pays more rows than one page holds.
fn submit_rows(workspace: &Workspace) {
    let rows: String = (0..1500).map(|index| format!("0,1,1,Fee,row-{index}\n")).collect();
    workspace.write_file("rows.csv", format!("from,to,amount,reference,id\n{rows}"));
    workspace.expect_json(0, "submit --cluster net --transfers rows.csv");
}

fn start_blocked_listing(workspace: &Workspace, command: &str) -> (Process, PipeReader) {
    let (mut reader, writer) = std::io::pipe().unwrap();
    let process = workspace.start_command_with_output(command, &writer);
    // The first page exceeds the pipe's capacity, so the command blocks before the second.
    reader.read_exact(&mut [0; 1024]).unwrap();
    (process, reader)
}

#[test]
fn blocked_search_and_statement_fail_after_a_restart_that_discards_their_heights() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    submit_rows(&workspace);
    let height = submit_transfer(&workspace, 0, "");
    let commands =
        [format!("{FEED} --reference Fee"), "statement --cluster net --account 0".into()];
    let listings = commands.map(|command| start_blocked_listing(&workspace, &command));
    let restart_height = restart_ledger(&workspace, &mut devnet, height, &[0, 1, 2, 3]);
    submit_transfers_past(&workspace, height + 10);
    for (mut process, reader) in listings {
        let output = std::io::read_to_string(reader).unwrap();
        let last_line = output.lines().last().unwrap();
        assert!(
            output.contains(&format!("restarted after height {restart_height}")),
            "{last_line}"
        );
        assert_eq!(process.wait_for_exit(), Some(1));
    }
}

#[test]
fn stored_cursor_of_a_discarded_height_is_refused() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = submit_transfer(&workspace, 0, "");
    let output = workspace.run_command(FEED).stdout;
    let summary: serde_json::Value = output.lines().last().unwrap().parse().unwrap();
    let cursor = summary["next_cursor"].as_str().unwrap();
    let kept_height = restart_ledger(&workspace, &mut devnet, height, &[0, 1, 2, 3]);
    submit_transfers_past(&workspace, height);
    let code = workspace.run_command(&format!("{FEED} --cursor {cursor}")).code;
    assert_ne!(code, 0, "the feed has accepted a cursor of discarded heights");

    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    let refusal = caller.get_json(&format!("/v1/feed?cursor={cursor}"));
    assert_eq!((&refusal["status"], &refusal["code"]), (&409.into(), &"history_discarded".into()));
    let resume_cursor = refusal["resume_cursor"].as_str().unwrap();
    let mut expected = caller.get_json("/v1/feed")["entries"].as_array().unwrap().clone();
    expected.retain(|entry| entry["height"].as_u64() > Some(kept_height));
    assert!(!expected.is_empty());
    let page = caller.get_json(&format!("/v1/feed?cursor={resume_cursor}"));
    assert_eq!(page["entries"].as_array(), Some(&expected));
    let next_cursor = page["next_cursor"].as_str().unwrap();
    workspace.expect_json(0, &format!("{FEED} --cursor {next_cursor}"));

    // The earlier pages of a statement have its closing balance, so its last height counts too.
    let statement = format!("/v1/accounts/0/statement?to_height={height}");
    assert_eq!(caller.get_json(&format!("{statement}&cursor=1-0"))["code"], "history_discarded");
    assert_eq!(
        caller.get_json(&format!("{statement}&cursor={resume_cursor}"))["to_height"],
        height
    );
}

#[test]
fn blocked_statement_completes_after_a_restart_that_keeps_its_heights() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    submit_rows(&workspace);
    let kept_height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 0, kept_height);
    workspace
        .expect_json(0, "backup create --config net/validator-0/node.toml --output old-backup");
    let height = submit_transfers_past(&workspace, kept_height + 3);
    let statement = format!("statement --cluster net --account 0 --to-height {kept_height}");
    let (mut process, reader) = start_blocked_listing(&workspace, &statement);
    assert!(restart_ledger(&workspace, &mut devnet, height, &[0, 1, 2, 3]) < height);
    submit_transfers_past(&workspace, height);
    let output = std::io::read_to_string(reader).unwrap();
    assert_eq!(process.wait_for_exit(), Some(0), "{}", output.lines().last().unwrap());
}

/// Whether a CSV download completes whose first page is `first_page`, and whose later ones are read now.
#[tokio::main]
async fn is_download_complete(
    workspace: &Workspace,
    caller: &Caller,
    first_page: &StatementPage,
    limit: Option<usize>,
) -> bool {
    let (caller, first_page) = (caller.clone(), first_page.clone());
    let read_page = move |query: StatementQuery| {
        let (caller, first_page) = (caller.clone(), first_page.clone());
        async move {
            let Some((cursor, to_height)) = query.cursor.zip(query.to_height) else {
                return Ok(first_page);
            };
            let path = format!("/v1/accounts/0/statement?cursor={cursor}&to_height={to_height}");
            let body = tokio::task::spawn_blocking(move || caller.get_json(&path)).await.unwrap();
            let problem = serde_json::from_value(body.clone());
            serde_json::from_value(body).map_err(|_| problem.unwrap())
        }
    };
    let genesis: GenesisDescriptor =
        serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let query = StatementQuery { format: StatementFormat::Csv, limit, ..StatementQuery::default() };
    let epochs = EpochHistory::new(genesis).unwrap();
    match respond_with_statement(Version::HTTP_11, query, None, epochs, read_page).await {
        Ok(response) => to_bytes(response.into_body(), usize::MAX).await.is_ok(),
        Err(_) => false,
    }
}

#[test]
fn csv_statement_fails_if_a_later_page_is_of_another_timeline() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let kept_height = [(); 2].map(|()| submit_transfer(&workspace, 0, ""))[1];
    wait_for_height(&workspace, 0, kept_height);
    workspace
        .expect_json(0, "backup create --config net/validator-0/node.toml --output old-backup");
    let height = submit_transfers_past(&workspace, kept_height + 3);
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    let first_pages = [kept_height, height].map(|to_height| {
        let path = format!("/v1/accounts/0/statement?limit=1&to_height={to_height}");
        serde_json::from_value::<StatementPage>(caller.get_json(&path)).unwrap()
    });
    drop(gateway);
    let restart_height = Height(restart_ledger(&workspace, &mut devnet, height, &[0, 1, 2, 3]));
    submit_transfers_past(&workspace, height);
    let (_gateway, caller) = start_gateway_in(&workspace, "new-data", CREATE);
    for (page, limit) in itertools::iproduct!(&first_pages, [None, Some(10)]) {
        assert!(page.next_cursor.is_some());
        let is_complete = is_download_complete(&workspace, &caller, page, limit);
        assert_eq!(is_complete, page.to_height <= restart_height, "{}", page.to_height);
    }
    assert!((Height(kept_height)..Height(height)).contains(&restart_height));
}
