//! A seeded record of calls across a restart that discards heights and a time repair. Two gateways and the
//! commands make and repeat the calls, and a mirror's list of transfers is the truth.

use std::collections::HashMap;

use itertools::Itertools;
use jiff::{SignedDuration, Timestamp};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::format_clock_wrapper;
use crate::epochs::mirror::Mirror;
use crate::epochs::restart::{
    approve_highest_restart, format_config_path, install_restart, propose_restart, wait_for_height,
};
use crate::epochs::restart_evidence::{complete_restart, halt_ledger};
use crate::epochs::restart_key_changes::CONSENT;
use crate::epochs::{CLUSTER, rotate_key, submit_transfer, wait_until_voting};
use crate::gateway::{CREATE, Caller, RESTART, start_gateway_in};
use crate::harness::{BINARY, Process, Workspace, lock_machine};

const GENESIS_BALANCE: i64 = 1_000_000_000;

/// Member 0 pays and debits. Its key and its reference are `key-` and the call's index.
#[derive(Clone, Debug)]
enum Call {
    Open {
        member: u64,
    },
    /// To an account that the caller knows as that of `payee`.
    Pay {
        to: u64,
        payee: u64,
    },
    Grant {
        account: u64,
    },
    End {
        grant_id: String,
        account: u64,
    },
    Debit {
        grant_id: String,
        account: u64,
    },
}

struct Record<'a> {
    workspace: &'a Workspace,
    rng: StdRng,
    gateways: Vec<(Process, Caller)>,
    expires_at: Timestamp,
    /// Each with the status and height of its first result in the kept history.
    calls: Vec<(Call, Option<(Value, Value)>)>,
    /// The owner that the last opening of each account reported.
    owners: Vec<(u64, u64)>,
    grants: Vec<(String, u64)>,
    /// By grant id: the index of the call that created it, also in discarded heights.
    creators: HashMap<String, usize>,
    /// By account: the id of its live grant. The restart that discards heights ends them all.
    live_ids: HashMap<u64, String>,
    /// By account: the index of the last call that created or renewed its grant.
    last_creations: HashMap<u64, usize>,
    /// The index of each end that applied, with that of the last creation before it.
    applied_ends: Vec<(usize, usize)>,
    /// The indexes of the calls that were rejected in discarded heights.
    discarded_rejections: Vec<usize>,
    is_restarted: bool,
}

impl Record<'_> {
    fn start_gateways(&mut self, flags: &str) {
        self.gateways =
            ["first", "second"].map(|name| start_gateway_in(self.workspace, name, flags)).into();
        self.gateways.iter().for_each(|(_, caller)| caller.wait_until_ready());
    }

    /// Adds `count` calls of each kind.
    fn make_calls(&mut self, count: usize) {
        for kind in (0..5).cycle().take(5 * count) {
            let (to, payee) = self.owners.choose(&mut self.rng).copied().unwrap_or_default();
            let (grant_id, account) =
                self.grants.choose(&mut self.rng).cloned().unwrap_or_default();
            let member = self.rng.random_range(1..4);
            let call = match kind {
                0 => Call::Open { member },
                1 => Call::Pay { to, payee },
                2 => Call::Grant { account: member + 4 * self.rng.random_range(0..2) },
                3 => Call::Debit { grant_id, account },
                _ => Call::End { grant_id, account },
            };
            self.calls.push((call, None));
            self.send_call(self.calls.len() - 1);
        }
    }

    fn repeat_calls(&mut self) {
        let mut indexes = Vec::from_iter(0..self.calls.len());
        indexes.shuffle(&mut self.rng);
        // The openings come first, so that every old number has an owner again.
        indexes.sort_by_key(|&index| !matches!(self.calls[index].0, Call::Open { .. }));
        // Creations and ends keep their earlier order among themselves, as the manual requires.
        let is_ordered =
            |index: usize| matches!(self.calls[index].0, Call::Grant { .. } | Call::End { .. });
        let ordered = (0..self.calls.len()).filter(|&index| is_ordered(index));
        let slots = indexes.iter_mut().filter(|index| is_ordered(**index));
        slots.zip(ordered).for_each(|(slot, index)| *slot = index);
        indexes.into_iter().for_each(|index| self.send_call(index));
    }

    fn send_call(&mut self, index: usize) {
        let (key, call) = (format!("key-{index}"), self.calls[index].0.clone());
        let caller = &self.gateways.choose(&mut self.rng).unwrap().1;
        if self.discarded_rejections.contains(&index) {
            return self.expect_refused_repeat(caller, index);
        }
        let post_transfer = |mut transfer: Value| {
            (transfer["amount"], transfer["reference"]) =
                ((index + 1).to_string().into(), key.as_str().into());
            let saved = caller.post_json("/v1/transfers", &key, json!({ "transfers": [transfer] }));
            json!({ "status": saved["results"][0]["status"], "height": saved["height"], "body": saved })
        };
        let run_command = |arguments: String| {
            let output = self.workspace.run_command(&format!("{arguments} {CLUSTER} --key {key}"));
            output
                .stdout
                .parse::<Value>()
                .unwrap_or_else(|_| panic!("{arguments}: {}", output.stderr))
        };
        let result = match &call {
            Call::Open { member } => run_command(format!("open-account --member {member}")),
            Call::Pay { to, .. } => post_transfer(json!({ "from": 0, "to": to })),
            Call::Grant { account } => run_command(format!(
                "grant create --account {account} --grantee 0 --expires-at {}",
                self.expires_at
            )),
            Call::End { grant_id, account } => {
                run_command(format!("grant end --member {} --grant-id {grant_id}", account % 4))
            }
            Call::Debit { grant_id, account } => {
                post_transfer(json!({ "from": account, "to": 0, "grant_id": grant_id }))
            }
        };
        assert!(result["height"].is_u64(), "{call:?}: {result}");
        let outcome = (result["status"].clone(), result["height"].clone());
        if let Some(first) = &self.calls[index].1 {
            assert_eq!(*first, outcome, "{call:?}");
            return;
        }
        let is_applied = outcome.0 == "applied";
        self.calls[index].1 = Some(outcome);
        match call {
            Call::Open { member } => {
                self.owners.push((result["account"].as_u64().unwrap(), member))
            }
            Call::Grant { account } => {
                let id = result["grant_id"].as_str().unwrap().to_owned();
                match self.live_ids.insert(account, id.clone()) {
                    Some(renewed_id) => assert_eq!(id, renewed_id),
                    // Only the key that created an id creates it again.
                    None => assert_eq!(*self.creators.entry(id.clone()).or_insert(index), index),
                }
                self.last_creations.insert(account, index);
                self.grants.push((id, account))
            }
            Call::End { grant_id, account } => {
                // After the restart, an end also applies to the account's later mandate.
                let live_id = self.live_ids.get(&account);
                let expected_id = live_id.filter(|&id| self.is_restarted || *id == grant_id);
                assert_eq!(
                    result["grant_id"].as_str(),
                    expected_id.map(String::as_str),
                    "{result}"
                );
                assert_eq!(is_applied, expected_id.is_some(), "{result}");
                if is_applied {
                    self.live_ids.remove(&account);
                    self.applied_ends.push((index, self.last_creations[&account]));
                }
            }
            Call::Debit { grant_id, account } => {
                assert_eq!(is_applied, self.live_ids.get(&account) == Some(&grant_id), "{result}")
            }
            Call::Pay { .. } => {}
        }
    }

    fn expect_refused_repeat(&self, caller: &Caller, index: usize) {
        let key = format!("key-{index}");
        match &self.calls[index].0 {
            Call::End { grant_id, account } => {
                let end =
                    format!("grant end {CLUSTER} --member {} --grant-id {grant_id}", account % 4);
                self.workspace.expect_error(2, &format!("{end} --key {key}"), "had rejected");
            }
            Call::Debit { grant_id, account } => {
                let amount = (index + 1).to_string();
                let transfer = json!({ "from": account, "to": 0, "grant_id": grant_id, "amount": amount, "reference": key });
                let body = json!({ "transfers": [transfer] });
                let refusal = caller.post_once("/v1/transfers?wait_ms=60000", &key, body);
                assert_eq!(refusal["code"], "request_conflict", "{refusal}");
            }
            call => panic!("{call:?} was rejected"),
        }
    }

    fn check_transfers(&self, mirror: &mut Mirror) {
        let height = submit_transfer(self.workspace, 3, "");
        mirror.wait_for_height(height);
        let read_account = |id: u64| mirror.get_json(&format!("/v1/accounts/{id}"));
        let mut entries = mirror.list_transfers(height, 1000);
        entries.retain(|entry| entry["status"] == "applied" && entry["amount"] != "0");
        let payments: HashMap<_, _> =
            entries.iter().into_group_map_by(|entry| entry["reference"].as_str());
        for (index, (call, outcome)) in self.calls.iter().enumerate() {
            let (status, saved_height) = outcome.as_ref().unwrap();
            let is_paid =
                status == "applied" && matches!(call, Call::Pay { .. } | Call::Debit { .. });
            let key = format!("key-{index}");
            let heights =
                payments.get(&Some(&key[..])).into_iter().flatten().map(|it| &it["height"]);
            assert_eq!(
                heights.collect_vec(),
                Vec::from_iter(is_paid.then_some(saved_height)),
                "{call:?}"
            );
            if let (&Call::Pay { to, payee }, true) = (call, is_paid) {
                assert_eq!(read_account(to)["owner"], payee, "{call:?}");
            }
        }
        assert_eq!(payments[&Some("INV-1")].len(), 1);
        let changes = entries.iter().map(|entry| {
            let amount: i64 = entry["amount"].as_str().unwrap().parse().unwrap();
            amount * (i64::from(entry["to"] == 0) - i64::from(entry["from"] == 0))
        });
        let expected = (GENESIS_BALANCE + changes.sum::<i64>()).to_string();
        for (_, caller) in &self.gateways {
            assert_eq!(
                caller.get_json(&format!("/v1/accounts/0?min_height={height}"))["balance"],
                expected
            );
        }
    }
}

/// `RECORD_SEED` selects another record.
#[test]
#[ignore = "needs the Debian package libfaketime"]
fn record_across_a_discarding_restart_and_a_time_repair_pays_each_key_once_to_its_payee() {
    let seed = std::env::var("RECORD_SEED").map_or(1, |text| text.parse().unwrap());
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let mut mirror = Mirror::start(&workspace, "--cluster net --member 1");
    let mut record = Record {
        workspace: &workspace,
        rng: StdRng::seed_from_u64(seed),
        gateways: Vec::new(),
        expires_at: Timestamp::now() + SignedDuration::from_hours(36),
        calls: Vec::new(),
        owners: Vec::new(),
        grants: Vec::new(),
        creators: HashMap::new(),
        live_ids: HashMap::new(),
        last_creations: HashMap::new(),
        applied_ends: Vec::new(),
        discarded_rejections: Vec::new(),
        is_restarted: false,
    };
    record.start_gateways(CREATE);
    record.make_calls(2);
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 3, ""));
    workspace.expect_json(
        0,
        &format!("backup create --config {} --output old-backup", format_config_path(0)),
    );
    let kept_count = record.calls.len();
    record.make_calls(4);
    workspace.write_file("rows.csv", "from,to,amount,reference\n1,2,5,fee\n5,2,1500000000,INV-1\n");
    let submit = format!("submit {CLUSTER} --transfers rows.csv --key march --allow-partial");
    workspace.expect_json(1, &format!("{submit} --rejected rejected.csv"));

    // Both key caches then have every discarded result.
    for (index, (_, caller)) in record.gateways.iter().enumerate() {
        let body = json!({ "transfers": [{ "from": 0, "to": 4, "amount": "1" }] });
        for step in 0..2 {
            caller.post_json("/v1/transfers", &format!("last-{index}-{step}"), &body);
        }
    }
    record.gateways.clear();
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 3, ""), &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    devnet.restart_validator(&workspace, 3);
    rotate_key(&workspace, 3, "transfer");
    let transfer = format!("transfer {CLUSTER} --from 1 --to 5 --amount 900000000 --key fund");
    workspace.expect_json(0, &transfer);
    let transfer =
        format!("transfer {CLUSTER} --from 5 --to 2 --amount 1500000000 --reference INV-1");
    workspace.expect_json(0, &format!("{transfer} --key invoice"));
    for from in [2, 6] {
        let refund = format!("transfer {CLUSTER} --from {from} --to 5 --amount 800000000");
        workspace.expect_json(0, &refund);
    }
    workspace.expect_error(
        2,
        &format!("submit {CLUSTER} --transfers rejected.csv"),
        "nothing was paid",
    );
    for (index, (_, result)) in record.calls.iter_mut().enumerate().skip(kept_count) {
        if result.take_if(|(status, _)| status == "applied").is_none() {
            record.discarded_rejections.push(index);
        }
    }
    // The restart has ended each other grant, so that its end gets `no_grant`.
    let mut expected_ends = std::mem::take(&mut record.applied_ends);
    expected_ends.retain(|&(_, creation)| creation >= kept_count);
    let discarded_live_ids = std::mem::take(&mut record.live_ids);
    record.is_restarted = true;
    record.start_gateways(RESTART);
    record.repeat_calls();
    for account in record.live_ids.keys() {
        assert!(discarded_live_ids.contains_key(account), "account {account} has an ended grant");
    }
    // With another seed, the discarded heights may end no grant that they created.
    assert!(seed != 1 || !expected_ends.is_empty(), "no repeated end must apply");
    assert_eq!(record.applied_ends, expected_ends);
    record.make_calls(2);
    record.check_transfers(&mut mirror);

    // The gateways keep running through the repair.
    (0..4).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    (0..4).for_each(|_| drop(devnet.stop_restarted_validator()));
    let wrapper = format_clock_wrapper("+1d");
    let prefix = Vec::from_iter(wrapper.split(' '));
    let validators = [0, 1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &prefix));
    let command = format!("{wrapper} {} transfer {CLUSTER} --from 3 --to 7 --amount 9", *BINARY);
    workspace.start_process(command.split(' ')).expect_json(0);
    drop(validators);
    approve_highest_restart(&workspace);
    for index in 0..4 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    submit_transfer(&workspace, 3, "");
    record.gateways.iter().for_each(|(_, caller)| caller.wait_until_ready());
    record.repeat_calls();
    record.make_calls(2);
    record.check_transfers(&mut mirror);
}
