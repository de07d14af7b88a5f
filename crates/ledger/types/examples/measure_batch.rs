//! Times what every validator does with a batch from 400 members, apart from its proof.
//!
//! Arguments: the request count, and the one-transfer calls per request. Set `RAYON_NUM_THREADS=1`.

use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use silverbrook_types::*;

const MEMBER_COUNT: u16 = 400;
const ACCOUNT_COUNT: u32 = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let parse_argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (request_count, call_count): (usize, usize) =
        (parse_argument(1, 440)?, parse_argument(2, 4)?);
    let keys: Vec<_> = (0..MEMBER_COUNT).map(|_| TransferKey::from_seed(&rand::random())).collect();
    let create_member = |key: &TransferKey| {
        let validator = ValidatorKeys::from_seed(&rand::random());
        Member::new("", 0, &validator, key)
    };
    let members = MemberRegistry::new(&GenesisDescriptor::from_members(
        keys.iter().map(create_member).collect(),
    ));
    let genesis_root = members.genesis_root();
    let create_request = |_| {
        let member = MemberIndex(rand::random_range(0..MEMBER_COUNT));
        let key = RequestKey { member, id: RequestId(rand::random()) };
        let calls = std::iter::repeat_with(create_call).take(call_count);
        Request::from_calls(key, 0, Lane::Keys, Height(0), Salt(rand::random()), calls)
            .sign(genesis_root, &keys[member.as_usize()])
    };
    let batch = Arc::new(Batch::new((0..request_count).map(create_request).collect()));
    let outcomes = vec![RowOutcome::Applied; batch.count_operations()];
    let owners: AccountOwners =
        (0..ACCOUNT_COUNT).map(|index| MemberIndex(index as u16 % MEMBER_COUNT)).collect();
    let header = FinalityHeader::genesis(members.ledger());
    let chain_batch = ChainBatch::with_round(header.get_batch_ref(), Round(1), 0, batch.clone());
    let (encoding, mut table) = (encode(&chain_batch), LaneTable::default());
    println!("size: {} bytes", encoding.len());
    measure_step("check", || batch.check(&members, 0).is_ok());
    measure_step("receipts", || ReceiptTree::new(genesis_root, &batch, &outcomes).is_some());
    measure_step("lanes", || table.apply_batch(&header, &batch, &outcomes, &owners).is_ok());
    measure_step("digest", || batch.compute_digest() == chain_batch.batch_digest);
    measure_step("encode", || encode(&chain_batch) == encoding);
    measure_step("decode", || borsh::from_slice::<ChainBatch>(&encoding).is_ok());
    Ok(())
}

fn create_call() -> Call {
    let [from, to] = [(); 2].map(|()| AccountId(rand::random_range(0..ACCOUNT_COUNT)));
    let (amount, reference) = (Amount(rand::random_range(1..1000)), rand::random_range(0..100_000));
    let transfer = Transfer { from, to, amount, reference, linked: false };
    Call { operations: vec![Operation::Transfer(transfer)], ..Call::default() }
}

fn measure_step(name: &str, mut run_step: impl FnMut() -> bool) {
    let mut durations = [(); 51].map(|()| {
        let start = Instant::now();
        assert!(black_box(run_step()), "the step {name} failed");
        start.elapsed()
    });
    durations.sort();
    println!(
        "{name}: minimum {} us, median {} us",
        durations[0].as_micros(),
        durations[25].as_micros()
    );
}
