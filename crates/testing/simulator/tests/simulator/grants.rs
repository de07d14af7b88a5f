//! Grants follow the sequential model through each kind of fault, and through seals that revoke keys.

use std::sync::Arc;

use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_broadcast::{BroadcastMessage, PayloadKind, Redundancy, Topic};
use silverbrook_consensus::{Certificates, ConsensusMessage, ProposalMessage};
use silverbrook_replica::Message;
use silverbrook_simulator::mocks::{MockSigner, create_committee, create_members, sign_request};
use silverbrook_simulator::{Adversary, Fault, Profile, START_UNIX_MS, Scenario, run_scenario};
use silverbrook_types::*;

use crate::support::check_seeds;

type Forgery = fn(&mut Vec<(u32, Verdict)>);

const SEAL_INTERVAL_MS: usize = 1370;

fn add_grants_and_seals(mut scenario: Scenario) -> Scenario {
    scenario.workload.grant_percent = 70;
    let times_ms = (1000..scenario.workload.end_ms).step_by(SEAL_INTERVAL_MS);
    scenario.faults.extend(times_ms.map(|time_ms| (time_ms, Fault::SubmitChange)));
    scenario.faults.sort_by_key(|&(time_ms, _)| time_ms);
    scenario
}

#[test]
fn grants_follow_the_model_through_kills_wipes_seals_and_changes_of_leader() {
    for profile in [Profile::Combined, Profile::Damage, Profile::Twins, Profile::Byzantine] {
        check_seeds(
            12,
            |seed| {
                let mut scenario = profile.generate_scenario(seed, [4, 7][seed as usize % 2]);
                scenario.workload.requests_per_second = 100;
                add_grants_and_seals(scenario)
            },
            |_, report| report.delegated_count > 0 && report.denial_count > 0,
        );
    }
}

/// The leader cuts early batches during each seal, and their debits may name a grant that it ends.
#[test]
fn revocations_under_load_neither_replace_nor_ban_the_leader() {
    let create_scenario = |seed| {
        let mut scenario = Scenario::new(seed, 7);
        scenario.workload.requests_per_second = 400;
        add_grants_and_seals(scenario)
    };
    check_seeds(8, create_scenario, |_, report| {
        report.seal_count >= 3
            && report.delegated_count > 100
            && (report.honest_replacement_count, report.banned_count) == (0, 0)
    });
}

#[test]
fn request_with_only_a_grant_is_saved_on_an_idle_ledger_without_a_complaint() {
    let create_scenario = |seed| {
        let mut scenario = Scenario::new(seed, 4);
        let workload = &mut scenario.workload;
        (workload.grant_percent, workload.requests_per_second, workload.end_ms) = (100, 1, 30_000);
        scenario
    };
    check_seeds(4, create_scenario, |_, report| {
        report.saved_count > 10 && report.expired_count == 0 && report.complaint_counts.is_empty()
    });
}

/// The first leader never starts, so all that it sends is one batch and the block that orders it.
#[test]
fn batch_gets_votes_only_with_the_verdicts_of_the_rules() {
    let count_votes = |forge: Forgery| {
        let mut scenario = Scenario::new(0, 7);
        let workload = &mut scenario.workload;
        (workload.idle_ms, workload.measure_from_ms, workload.end_ms) = (0..560, 450, 560);
        let (committee, leaders) =
            (create_committee(0, 7, Arc::default()), scenario.list_leaders());
        scenario.adversaries =
            vec![Adversary { machine: leaders[0], kind: Kind::Withhold, onset_ms: 0 }];
        scenario.faults.push((0, Fault::Crash(leaders[0])));

        let expiry_ms = START_UNIX_MS + 60_000;
        let terms = GrantTerms {
            account: AccountId(0),
            grantee: MemberIndex(1),
            expiry_ms,
            is_locked: true,
        };
        let create_debit = |from| Transfer {
            from: AccountId(from),
            to: AccountId(2),
            amount: Amount(1),
            ..Transfer::default()
        };
        let operations = vec![
            Operation::CreateGrant { terms, reference: 0 },
            Operation::Transfer(create_debit(0)),
            Operation::Transfer(create_debit(1)),
        ];
        let key = RequestKey { member: MemberIndex(0), id: RequestId::new(expiry_ms, u64::MAX) };
        let mut batch = Batch::new(vec![sign_request(
            Request::new(key, expiry_ms, operations),
            committee.genesis_root(),
        )]);
        let members = create_members(&committee, Arc::default());
        let mut decisions =
            GrantTable::default().decide_batch(&members, Height(1), START_UNIX_MS, &batch).unwrap();
        forge(&mut decisions.verdicts);
        batch.set_grant_decisions(Some(decisions));

        let batch =
            ChainBatch::new(committee.start_header().get_batch_ref(), START_UNIX_MS, batch.into());
        let quorum = QuorumCertificate::genesis(&committee).into_inner();
        let block =
            Block { round: Round(1), term: Term(0), parent: quorum.statement, tip: batch.id };
        let signer = MockSigner { index: ValidatorIndex(leaders[0] as u16), meter: Arc::default() };
        let proposal = ProposalMessage {
            proposal: Signed::new(block, committee.domain(), signer.index, &signer),
            certificates: Certificates { quorum, timeout: None, term: None },
        };
        let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Low);
        let topic = Topic { term: Term(0), height: batch.height, kind, redundancy };
        let messages = [
            Message::Broadcast(BroadcastMessage::Direct { topic, payload: encode(&batch) }),
            Message::Consensus(ConsensusMessage::Proposal(proposal)),
        ];
        for &to in &leaders[1..] {
            for message in messages.clone().map(Box::new) {
                scenario.faults.push((450, Fault::InjectMessage { from: leaders[0], to, message }));
            }
        }
        run_scenario(&scenario)
            .unwrap()
            .messages
            .get("ordering_vote")
            .map_or(0, |&(count, _)| count)
    };
    let forgeries: [Forgery; 6] = [
        |_| {},
        |verdicts| verdicts.truncate(1),
        |verdicts| verdicts.push((2, verdicts[1].1)),
        |verdicts| verdicts[1].0 = 2,
        |verdicts| verdicts[1].0 = u32::MAX,
        |verdicts| verdicts[0].1 = verdicts[1].1,
    ];
    assert_eq!(forgeries.into_par_iter().map(count_votes).collect::<Vec<_>>(), [6, 0, 0, 0, 0, 0]);
}
