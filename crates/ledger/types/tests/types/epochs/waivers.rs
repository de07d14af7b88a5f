//! The verdicts on openings while a restart's retired account numbers are unopened.

use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, RULES_VERSION};
use silverbrook_types::*;

use super::chain::TestChain;

const QUOTAS: [u32; 4] = [5, 7, 0, 1];

fn create_members(retired_count: u32) -> MemberRegistry {
    let chain = TestChain::with_rules(RULES_VERSION, Digest::default()).unwrap();
    let retired_accounts = AccountRange { start: AccountId(8), end: AccountId(8 + retired_count) };
    let epochs = chain.restart_with_actions(&[
        Action::BindSignatures { proposed_at_ms: 1 },
        Action::DiscardHeights { retired_accounts },
        Action::WaiveQuotas { quotas: QUOTAS.into() },
    ]);
    epochs.get_latest().members.clone()
}

/// Each of `openings` is the member, the number of operations, and whether they skip retired numbers.
fn cut_batch(
    (members, table): (&MemberRegistry, &GrantTable),
    height: u64,
    openings: &[(u16, usize, bool)],
) -> Batch {
    let requests = openings.iter().map(|&(member, count, is_skip)| {
        let key = RequestKey { member: MemberIndex(member), id: RequestId::default() };
        let mut request = Request::new(key, 0, vec![Operation::OpenAccount; count]);
        request.fields = is_skip.then_some(RequestField::SkipRetiredAccounts).into_iter().collect();
        SignedRequest { request, signature: Default::default() }
    });
    let mut batch = Batch::new(requests.collect());
    batch.add_salt();
    batch.set_grant_decisions(table.decide_batch(members, Height(height), height, &batch));
    assert_eq!(batch.check_form(members), Ok(()));
    assert_eq!(borsh::from_slice::<Batch>(&encode(&batch)).unwrap(), batch);
    batch
}

fn list_denied(batch: &Batch) -> Vec<u32> {
    batch.get_verdicts().iter().map(|entry| entry.0).collect()
}

fn list_quotas(batch: &Batch) -> Vec<(u16, u32)> {
    batch.collect_input().quota_changes.iter().map(|it| (it.member.0, it.quota)).collect()
}

#[test]
fn only_skips_get_retired_numbers_and_each_raises_its_quota() {
    let members = create_members(6);
    let openings = [(0, 1, false), (1, 2, true), (2, 1, true), (2, 1, false), (1, 1, true)];
    let first = cut_batch((&members, &GrantTable::default()), 1, &openings);
    assert_eq!((list_denied(&first), list_quotas(&first)), (vec![0, 3], vec![(1, 10)]));

    let table = GrantTable::default().apply_batch(1, &first);
    assert_eq!(borsh::from_slice::<GrantTable>(&encode(&table)).unwrap(), table);
    let grant_root = table.compute_root();
    let header = FinalityHeader { grant_root, ..FinalityHeader::genesis(members.ledger()) };
    let condition = GrantCondition::Id(GrantId([0xff; 16]));
    let filter = GrantFilter { condition, start: GrantKey::default(), limit: 1 };
    assert_eq!(table.prove_grants(&filter).1.verify(&filter, &header), Ok(Vec::new()));

    let second = cut_batch((&members, &table), 2, &[(3, 1, true), (0, 4, true), (0, 1, false)]);
    assert_eq!((list_denied(&second), list_quotas(&second)), (vec![3, 4], vec![(3, 2), (0, 7)]));
    assert_eq!(table.apply_batch(2, &second).compute_root(), None);
}

#[test]
fn skip_is_denied_in_a_batch_without_a_row_for_its_quota() {
    let (members, table) = (create_members(100_000), GrantTable::default());
    let mut openings = vec![(0, 1024, true); MAX_BATCH_OPERATIONS / 1024 - 1];
    openings.push((1, 1024 - BatchSalt::ROW_COUNT - 1, true));
    let batch = cut_batch((&members, &table), 1, &openings);
    assert_eq!((list_denied(&batch).len(), list_quotas(&batch)), (1021, vec![(0, 5 + 15 * 1024)]));
}

#[test]
fn only_a_restart_retires_accounts_or_waives_quotas() {
    let chain = TestChain::new(4, true);
    let retired_accounts = AccountRange { start: AccountId(0), end: AccountId(9) };
    let waiver = Action::WaiveQuotas { quotas: QUOTAS.into() };
    for action in [Action::DiscardHeights { retired_accounts }, waiver] {
        assert_eq!(chain.check_by_quorum(vec![action]), Err(ChangeError::Restart));
    }
}
