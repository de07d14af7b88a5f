//! Times what the grant rules add to a voter's work on one batch, with 400 members.
//!
//! Run: `cargo run --release -p silverbrook-types --example measure_grants`

use std::hint::black_box;
use std::time::Instant;

use silverbrook_types::Height;
use silverbrook_types::limits::MAX_MEMBER_GRANTS;
use silverbrook_types::*;

const MEMBER_COUNT: u16 = 400;
const TRANSFERS_PER_REQUEST: u32 = 3;
const EXPIRY_MS: u64 = 1_000_000;
const RUN_COUNT: usize = 101;

fn create_lock(member: u16, account: u32) -> Operation {
    let (account, grantee) = (AccountId(account), MemberIndex((member + 1) % MEMBER_COUNT));
    let terms = GrantTerms { account, grantee, expiry_ms: EXPIRY_MS, is_locked: true };
    Operation::CreateGrant { terms, reference: 0 }
}

fn create_transfers(member: u16) -> impl Iterator<Item = Operation> {
    (0..TRANSFERS_PER_REQUEST).map(move |index| {
        // Between the locked accounts, which are even.
        let from = AccountId((u32::from(member) * 7 + index * 83) % 256 * 2 + 1);
        Operation::Transfer(Transfer { from, amount: Amount(1), ..Transfer::default() })
    })
}

/// One request of each member.
fn create_batch(list_operations: impl Fn(u16) -> Vec<Operation>) -> Batch {
    let create_request = |member| {
        let key = RequestKey { member: MemberIndex(member), id: RequestId::default() };
        let request = Request::new(key, 0, list_operations(member));
        SignedRequest { request, signature: Default::default() }
    };
    Batch::new((0..MEMBER_COUNT).map(create_request).collect())
}

fn measure_median_us<T>(run: impl Fn() -> T) -> u128 {
    let measure_run = |_| {
        let start = Instant::now();
        black_box(run());
        start.elapsed().as_micros()
    };
    let mut durations_us: Vec<_> = (0..RUN_COUNT).map(measure_run).collect();
    *durations_us.select_nth_unstable(RUN_COUNT / 2).1
}

fn main() {
    let (keys, key) = (ValidatorKeys::from_seed(&[1; 32]), TransferKey::from_seed(&[2; 32]));
    let genesis =
        GenesisDescriptor::from_members(vec![Member::new("", 0, &keys, &key); MEMBER_COUNT.into()]);
    let (members, empty) = (MemberRegistry::new(&genesis), GrantTable::default());
    let mut locks = create_batch(|member| {
        (0..MAX_MEMBER_GRANTS as u32).map(|index| create_lock(member, 2 * index)).collect()
    });
    locks.set_grant_decisions(empty.decide_batch(&members, Height(1), 1, &locks));
    let full = empty.apply_batch(1, &locks);
    println!("a full table has {} bytes", encode(&full).len());

    for (name, table, renewal_count) in [
        ("no grants", &empty, 0),
        ("full tables", &full, 0),
        ("full tables, 10 members renew", &full, 10),
        ("full tables, every member renews", &full, MEMBER_COUNT),
    ] {
        let mut batch = create_batch(|member| {
            let renewal = (member < renewal_count).then(|| create_lock(member, 0));
            create_transfers(member).chain(renewal).collect()
        });
        batch.set_grant_decisions(table.decide_batch(&members, Height(2), 2, &batch));
        table.compute_root();
        let ordering_us = measure_median_us(|| {
            assert!(table.has_valid_decisions(&members, Height(2), 2, &batch));
            table.apply_batch(2, &batch)
        });
        let finality_us = measure_median_us(|| table.apply_batch(2, &batch).compute_root());
        println!(
            "{name}: {ordering_us} us before the ordering vote, {finality_us} us before the finality vote"
        );
    }
}
