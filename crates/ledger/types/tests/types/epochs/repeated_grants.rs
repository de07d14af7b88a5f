//! Keyed grant calls that are repeated in order after a restart has discarded them.

use silverbrook_types::*;

use super::chain::TestChain;

const OWNER: u16 = 1;
const GRANTEE: u16 = 2;
const OTHER: u16 = 3;
const SHORT_EXPIRY_MS: u64 = 100;
const LONG_EXPIRY_MS: u64 = 200;
const MAX_CALL_COUNT: usize = 5;

/// The signer and the operation. A call's key is its index in the sequence.
type GrantCall = (u16, Operation);

#[derive(Clone)]
struct Ledger {
    members: MemberRegistry,
    table: GrantTable,
    height: Height,
    timestamp_ms: u64,
}

impl Ledger {
    fn new(rules_version: u16) -> Self {
        let chain = TestChain::with_rules(rules_version, Digest::default()).unwrap();
        let members = chain.epochs.get_latest().members.clone();
        Self { members, table: GrantTable::default(), height: Height(1), timestamp_ms: 1 }
    }

    /// The empty ledger after a restart that may discard heights.
    fn create_restarted() -> Self {
        let chain = TestChain::with_rules(limits::RULES_VERSION, Digest::default()).unwrap();
        let retired_accounts = AccountRange { start: AccountId(8), end: AccountId(9) };
        let epochs = chain.restart_with_actions(&[
            Action::BindSignatures { proposed_at_ms: 1 },
            Action::DiscardHeights { retired_accounts },
        ]);
        let members = epochs.get_latest().members.clone();
        Self { members, table: GrantTable::default(), height: Height(1), timestamp_ms: 1 }
    }

    /// Returns the id of the grant that the call created, renewed or ended.
    fn execute_call(&mut self, index: usize, (signer, operation): GrantCall) -> Option<GrantId> {
        let key = Some(KeyDigest::compute("key", &(index as u64)));
        let call = Call { key, operations: vec![operation], ..Call::default() };
        let key = RequestKey { member: MemberIndex(signer), id: RequestId::default() };
        let request = Request::from_calls(key, 0, Lane::Keys, Height(0), Salt::default(), [call])
            .on_timeline(&self.members);
        let mut batch = Batch::new(vec![SignedRequest { request, signature: Default::default() }]);
        let decisions =
            self.table.decide_batch(&self.members, self.height, self.timestamp_ms, &batch).unwrap();
        let outcome = Outcome::from(decisions.get_verdict(0).unwrap());
        batch.set_grant_decisions(Some(decisions));
        self.table = self.table.apply_batch(self.timestamp_ms, &batch);
        self.height = self.height.next();
        outcome.get_grant_id()
    }

    fn get_grant(&self) -> Option<Grant> {
        self.table.iterate_grants().next().copied()
    }
}

fn create_terms(grantee: u16, expiry_ms: u64, is_locked: bool) -> GrantTerms {
    GrantTerms { account: AccountId(1), grantee: MemberIndex(grantee), expiry_ms, is_locked }
}

fn create_grant(terms: GrantTerms) -> GrantCall {
    (OWNER, Operation::CreateGrant { terms, reference: 0 })
}

/// Every call on account 1 that could apply while `grant` is live.
fn list_calls(grant: Option<Grant>) -> Vec<GrantCall> {
    let mut calls = vec![create_grant(create_terms(OTHER, LONG_EXPIRY_MS, false))];
    for expiry_ms in [SHORT_EXPIRY_MS, LONG_EXPIRY_MS] {
        for terms in [false, true].map(|is_locked| create_terms(GRANTEE, expiry_ms, is_locked)) {
            calls.push(create_grant(terms));
            calls.extend(grant.map(|grant| {
                (OWNER, Operation::RenewGrant { grant_id: grant.id, terms, reference: 0 })
            }));
        }
    }
    if let Some(Grant { id, terms, .. }) = grant {
        calls.extend([OWNER, terms.grantee.0].map(|signer| (signer, Operation::EndGrant(id))));
    }
    calls
}

/// Extends `calls` in every way that applies. Each of `repeats` has discarded another suffix of `calls`, and
/// repeated it. Returns the number of comparisons with a live grant.
fn check_sequences(
    restarted: &Ledger,
    original: &Ledger,
    repeats: &[Ledger],
    calls: &[GrantCall],
) -> usize {
    if calls.len() == MAX_CALL_COUNT {
        return 0;
    }
    let mut comparison_count = 0;
    for call in list_calls(original.get_grant()) {
        let mut repeats = repeats.to_vec();
        repeats.extend([1, SHORT_EXPIRY_MS].map(|timestamp_ms| Ledger {
            table: original.table.clone(),
            timestamp_ms,
            ..restarted.clone()
        }));
        let mut original = original.clone();
        let Some(id) = original.execute_call(calls.len(), call) else { continue };
        repeats.iter_mut().for_each(|repeat| _ = repeat.execute_call(calls.len(), call));
        // The key cache of a gateway or command refuses the repeat that gives a lock another id.
        repeats.retain(|it| it.get_grant().is_none_or(|it| !it.terms.is_locked || it.id == id));
        let calls = [calls, &[call]].concat();
        for Grant { terms, .. } in repeats.iter().filter_map(Ledger::get_grant) {
            let is_covered =
                original.get_grant().is_some_and(|Grant { terms: expected, .. }| {
                    terms.grantee == expected.grantee
                        && terms.expiry_ms <= expected.expiry_ms
                        && terms.is_locked <= expected.is_locked
                });
            assert!(is_covered, "{terms:?} is live after the repeat of {calls:?}");
            comparison_count += 1;
        }
        comparison_count += check_sequences(restarted, &original, &repeats, &calls);
    }
    comparison_count
}

/// The grant that is live after a mandate from kept heights, and the repeat of `creation` and of the
/// grantee's end of that mandate.
fn repeat_creation_and_end(rules_version: u16, creation: GrantTerms) -> Option<Grant> {
    let mut original = Ledger::new(rules_version);
    let mandate = create_grant(create_terms(GRANTEE, SHORT_EXPIRY_MS, false));
    let id = original.execute_call(0, mandate).unwrap();
    let mut repeat = Ledger { table: original.table.clone(), ..Ledger::create_restarted() };
    for ledger in [&mut original, &mut repeat] {
        ledger.execute_call(1, create_grant(creation));
        ledger.execute_call(2, (GRANTEE, Operation::EndGrant(id)));
    }
    assert_eq!(original.get_grant(), None);
    repeat.get_grant()
}

#[test]
fn repeat_of_applied_calls_leaves_no_mandate_beyond_the_original() {
    let original = Ledger::new(limits::RULES_VERSION);
    assert!(check_sequences(&Ledger::create_restarted(), &original, &[], &[]) > 1000);
}

#[test]
fn end_of_an_earlier_id_applies_only_after_a_restart_to_a_mandate_of_the_same_parties() {
    let mandate = create_terms(GRANTEE, LONG_EXPIRY_MS, false);
    let (fresh, restarted) = (Ledger::new(limits::RULES_VERSION), Ledger::create_restarted());
    for (ledger, later_terms, signer, is_ended) in [
        (&restarted, mandate, OWNER, true),
        (&restarted, mandate, GRANTEE, true),
        (&restarted, mandate, OTHER, false),
        (&restarted, GrantTerms { is_locked: true, ..mandate }, GRANTEE, false),
        (&restarted, GrantTerms { grantee: MemberIndex(OTHER), ..mandate }, OWNER, false),
        (&restarted, GrantTerms { account: AccountId(5), ..mandate }, OWNER, false),
        (&fresh, mandate, OWNER, false),
    ] {
        let mut ledger = ledger.clone();
        let end = Operation::EndGrant(ledger.execute_call(0, create_grant(mandate)).unwrap());
        ledger.execute_call(1, (OWNER, end)).unwrap();
        let later_id = ledger.execute_call(2, create_grant(later_terms)).unwrap();
        assert_eq!(ledger.execute_call(3, (signer, end)), is_ended.then_some(later_id));
        assert_eq!(ledger.get_grant().is_none(), is_ended);
    }
}

#[test]
fn keyed_id_does_not_depend_on_the_timestamp_of_the_expiry() {
    let [first, second] = [SHORT_EXPIRY_MS, LONG_EXPIRY_MS].map(|expiry_ms| {
        let lock = create_grant(create_terms(GRANTEE, expiry_ms, true));
        Ledger::create_restarted().execute_call(0, lock).unwrap()
    });
    assert_eq!(first, second);
}

/// So only a writer that knows the discarded results can repeat such calls correctly.
#[test]
fn histories_with_and_without_a_last_lock_have_the_same_repeats() {
    let mut kept = Ledger::new(limits::RULES_VERSION);
    let id = kept.execute_call(0, create_grant(create_terms(GRANTEE, SHORT_EXPIRY_MS, false)));
    let end = (2, (GRANTEE, Operation::EndGrant(id.unwrap())));
    // The first creation renews the mandate before its end, and the second is rejected before it.
    for grantee in [GRANTEE, OTHER] {
        let creation = (1, create_grant(create_terms(grantee, LONG_EXPIRY_MS, true)));
        let have_locks = [[creation, end], [end, creation]].map(|calls| {
            let mut ledger = kept.clone();
            calls.into_iter().for_each(|(index, call)| _ = ledger.execute_call(index, call));
            ledger.get_grant().is_some()
        });
        assert_eq!(have_locks, [false, true]);
    }
}

#[test]
#[ignore = "known failure: without the key cache, the repeat is sent, and an id of rules version 2 names no account"]
fn repeated_end_applies_to_a_renewed_mandate_of_rules_version_2() {
    assert_eq!(repeat_creation_and_end(2, create_terms(GRANTEE, LONG_EXPIRY_MS, false)), None);
}
