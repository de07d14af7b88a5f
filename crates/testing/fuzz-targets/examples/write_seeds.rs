//! Writes valid inputs for each target into a subdirectory of the directory that the argument names.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use silverbrook_aggregation::{Message as AggregationMessage, Span};
use silverbrook_broadcast::BroadcastMessage;
use silverbrook_executor::execute_batch;
use silverbrook_fuzz_targets::*;
use silverbrook_recursion2::testing::switch_circuit;
use silverbrook_recursion2::{BRIDGED_KEY_SET, Child, prove_bridge};
use silverbrook_replica::Message;
use silverbrook_simulator::{Fault, Profile, Scenario, run_scenario};
use silverbrook_step::testing::create_transfer;
use silverbrook_storage::{ArchiveReader, SnapshotChunk};
use silverbrook_types::*;

type Seeds = Vec<Vec<u8>>;

const MEMBER_COUNT: u16 = 4;

fn main() {
    write_seeds("csv", list_csv_files(), check_csv);
    write_seeds(
        "decoders",
        [list_peer_messages(), list_stored_values(), list_grant_values()].concat(),
        check_decoders,
    );
    write_seeds("batch-proofs", list_batch_proofs(), verify_batch_proof);
    write_seeds("range-proofs", list_range_proofs(), verify_range_proof);
}

fn write_seeds(target: &str, seeds: Seeds, check: fn(&[u8]) -> bool) {
    let output_directory = std::env::args().nth(1).expect("usage: write_seeds OUTPUT_DIRECTORY");
    let directory = Path::new(&output_directory).join(target);
    std::fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        assert!(check(seed), "seed {index} of {target} is invalid");
        std::fs::write(directory.join(index.to_string()), seed).unwrap();
    }
    println!("{}: {} seeds", directory.display(), seeds.len());
}

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../fixtures").join(name)
}

fn read_fixture(name: &str) -> Vec<u8> {
    std::fs::read(get_fixture_path(name)).unwrap()
}

fn read_bundle(fixture: &str) -> silverbrook_audit::Bundle {
    silverbrook_audit::Bundle::decode(&read_fixture(&format!("{fixture}/audit.bundle"))).unwrap()
}

fn list_csv_files() -> Seeds {
    let texts = [
        "from,to,amount,reference,linked,id\n0,1,5,\"a, \"\"b\"\"\",true,x\n0,2,7,'=1,false,y\n",
        "\u{feff}May;;\r\n\r\nAmount; To ;FROM\r\n12;1;0\r\n;;\r\n18446744073709551615;2;0\r\n",
        "\u{feff}from\tto\tamount\r0\t1\t3\r",
    ];
    let utf_16 = texts[2].encode_utf16().flat_map(u16::to_le_bytes).collect();
    texts.map(Vec::from).into_iter().chain([utf_16, read_fixture("v2/payments.csv")]).collect()
}

fn list_peer_messages() -> Seeds {
    let faulty = (0..4).map(|seed| Profile::Combined.generate_scenario(seed, 4));
    let mut seeds = Seeds::new();
    for mut scenario in faulty.chain([Scenario::new(0, 16).with_sharded_proofs()]) {
        scenario.faults.push((1500, Fault::SubmitChange));
        scenario.faults.sort_by_key(|&(time_ms, _)| time_ms);
        for frame in run_scenario(&scenario).unwrap().sample_frames.into_values() {
            let message: Message = borsh::from_slice(&frame).unwrap();
            seeds.push(encode(&(Epoch(0), &message)));
            match message {
                Message::Broadcast(BroadcastMessage::Direct { payload, .. }) => {
                    seeds.push(payload.to_vec());
                    seeds.extend(borsh::from_slice(&payload).map(Record::Batch).iter().map(encode));
                }
                Message::Change(change) => seeds.extend(list_seal_encodings(&change)),
                _ => {}
            }
        }
    }
    let span = Span::from_origin(5);
    let proof = silverbrook_aggregation::RangeProof { span, bytes: vec![1; 8].into() };
    let messages = [AggregationMessage::Claim(span), AggregationMessage::Response(proof)];
    seeds.extend(messages.iter().map(encode));
    seeds
}

fn list_seal_encodings(change: &ApprovedChange) -> Seeds {
    let seal = Arc::new(Seal { epoch: Epoch(1), changes: vec![change.clone()], ..Seal::default() });
    let mut certificate = read_bundle("v2").certificate.unwrap();
    certificate.statement.epoch = seal.epoch;
    certificate.statement.history_root = Some(Digest([7; 32]));
    let batch = Batch::from_seal(seal.clone());
    let seals = vec![CertifiedSeal { certificate, seal }];
    let [compact_batch, _] = list_compact_encodings(&batch, &[]);
    vec![
        encode(change),
        compact_batch,
        encode(&SealChain(seals.clone())),
        encode(&EpochPage { latest_epoch: Epoch(2), seals, addresses: Vec::new() }),
    ]
}

fn list_stored_values() -> Seeds {
    let names = ["trade.receipt", "balance.proof", "net/accounts.bin"];
    let names = names.iter().flat_map(|name| [1, 2, 3].map(|version| format!("v{version}/{name}")));
    let mut seeds: Seeds = names.map(|name| read_fixture(&name)).collect();
    let mut bundle = read_bundle("v2");
    bundle.aggregate.proof.truncate(8);
    let accounts = decode_accounts_file(&read_fixture("v2/net/accounts.bin")).unwrap();
    seeds.extend([
        read_fixture("v2/call.receipt"),
        read_fixture("v3/absence.statement"),
        read_fixture("v3/history.path"),
        read_fixture("v3-changes/last.receipt"),
        bundle.encode(),
        encode(&Record::Safety(Box::default())),
        encode(&SnapshotChunk {
            account_count: accounts.len() as u32,
            quotas: vec![1],
            accounts,
            grant_count: 0,
            unopened_count: 0,
            grants: Vec::new(),
        }),
    ]);
    seeds.extend(["v2", "v3", "v3-changes"].into_iter().flat_map(list_history_values));
    seeds
}

fn list_history_values(fixture: &str) -> Seeds {
    let (mut seeds, descriptor) = (Seeds::new(), read_bundle(fixture).descriptor);
    seeds.push(encode(&descriptor));
    let (epochs, path) =
        (EpochHistory::new(descriptor).unwrap(), get_fixture_path(fixture).join("history.archive"));
    for finalized in ArchiveReader::open(&path, &epochs).unwrap() {
        let finalized = finalized.unwrap();
        if finalized.outcomes.len() < 100 {
            seeds.extend(list_compact_encodings(&finalized.batch, &finalized.outcomes));
            seeds.extend(finalized.batch.requests.iter().map(encode));
            seeds.extend(finalized.history.iter().map(encode));
            seeds.extend(
                finalized.checkpoint.iter().flat_map(|state| list_lane_values(&state.table)),
            );
            seeds.push(encode(&finalized));
        }
    }
    seeds
}

fn list_grant_values() -> Seeds {
    let grants = [0, 1].map(|owner| {
        let mut id = GrantId([0; 16]);
        id.0[1] = owner;
        let (account, grantee) = (AccountId(owner.into()), MemberIndex(2));
        Grant::new(id, GrantTerms { account, grantee, expiry_ms: 1, is_locked: owner == 0 })
    });
    let table = GrantTable::from_grants(&grants).unwrap();
    let condition = GrantCondition::Keys([grants[0].get_key()].into());
    let filter = GrantFilter { condition, start: grants[0].get_key(), limit: 1 };
    let debit = Operation::from_debit(Transfer::default(), Some(grants[0].id));
    let creation = Operation::CreateGrant { terms: grants[0].terms, reference: 0 };
    let operations = vec![creation, debit, Operation::EndGrant(grants[0].id)];
    let key = RequestKey { member: MemberIndex(0), id: RequestId::default() };
    let request = Request::new(key, 0, operations);
    let mut batch = Batch::new(vec![SignedRequest { request, signature: Default::default() }]);
    let verdicts = vec![
        (0, Verdict::Granted(grants[0])),
        (1, Verdict::Denied(Denial::NoGrant)),
        (2, Verdict::Ended(grants[0])),
    ];
    batch.set_grant_decisions(Some(GrantDecisions {
        waived_openings: Vec::new(),
        restart: None,
        suspended_owners: vec![key.member],
        verdicts,
    }));
    let [_, compact_batch] = list_compact_encodings(&batch, &[RowOutcome::Invalid; 3]);
    let proof = table.prove_grants(&filter).1;
    vec![encode(&table), encode(&filter), encode(&proof), encode(&batch.requests[0]), compact_batch]
}

fn list_lane_values(table: &LaneTable) -> [Vec<u8>; 2] {
    let chain = ChainIndex::from_feed(MemberIndex(0));
    let links =
        vec![LaneLink::<FeedTransfer> { height: Height(1), timestamp_ms: 1, entries: Vec::new() }];
    let page = LanePage {
        start: table.get_head(chain),
        links,
        proof: table.get_proof(chain),
        is_caught_up: true,
    };
    [encode(table), encode(&page)]
}

fn list_batch_proofs() -> Seeds {
    let opening = MemberOperation { member: MemberIndex(1), operation: RowOperation::OpenAccount };
    let quota_change = QuotaChange { member: MemberIndex(2), quota: 9 };
    let encode_seed =
        |(circuit_index, member_count, quota_changes, transfer_count): (u8, u16, Vec<_>, _)| {
            let mut ledger = silverbrook_recursion2::testing::TestLedger::new(50, MEMBER_COUNT);
            let mut operations = vec![create_transfer(0, 1, 1); transfer_count];
            operations.extend([create_transfer(0, 99, 1), opening]);
            let (genesis_root, input) = (
                ledger.descriptor.compute_root(),
                BatchInput { new_member_count: 0, quota_changes, operations, salt: None },
            );
            let (witness, _) =
                execute_batch(&mut ledger.state, genesis_root, Height(1), input).unwrap();
            let statement = witness.get_statement();
            let claim = BatchClaim {
                circuit_index,
                transition: statement.transition,
                member_count,
                quota_changes: statement.quota_changes.to_vec(),
                operations: statement
                    .operations
                    .iter()
                    .map(|signed| (signed.member, signed.operation))
                    .collect(),
                outcomes: statement.outcomes.to_vec(),
            };
            [encode(&claim), CIRCUITS[usize::from(circuit_index)].prove_batch(&witness)].concat()
        };
    let seeds = [
        (0, 0, vec![], 1),
        (1, MEMBER_COUNT, vec![], 1),
        (1, MEMBER_COUNT, vec![quota_change], 1),
        (1, MEMBER_COUNT, vec![], 3000),
    ];
    seeds.map(encode_seed).into()
}

fn list_range_proofs() -> Seeds {
    let ledger = silverbrook_recursion::testing::TestLedger::new(50, MEMBER_COUNT);
    let first = ledger.prove_genesis();
    let (bridge, batch) =
        (prove_bridge(&first).unwrap(), switch_circuit(ledger).prove_next_batch(0));
    let bridged = BRIDGED_KEY_SET.aggregate(&[Child::Range(&bridge), batch.as_child()]).unwrap();
    let second = silverbrook_recursion2::KEY_SET.aggregate(&[batch.as_child()]).unwrap();
    let genesis =
        silverbrook_recursion2::testing::TestLedger::new(50, MEMBER_COUNT).prove_genesis();
    [(0_u8, first), (1, genesis), (1, second), (2, bridged)].iter().map(encode).collect()
}
