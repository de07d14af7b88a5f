//! What a reader accepts as the kept seals of a restart.

use std::sync::Arc;

use silverbrook_types::limits::MAX_KEPT_RESTART_DEPTH;
use silverbrook_types::*;

use super::chain::{TestChain, derive_key};
use super::{FIRST, OWN};

impl TestChain {
    /// A restart from genesis that keeps `seals`. The first of its three approvals is by `first_key`.
    pub fn create_restart(&self, seals: Vec<CertifiedSeal>, first_key: &AdminKey) -> CertifiedSeal {
        let certificate = self.epochs.get_genesis_certificate().into_inner();
        let header_digest = certificate.statement.compute_digest();
        let actions = vec![
            Action::Restart { height: Height(0), header_digest, time_repair: None },
            Action::BindSignatures { proposed_at_ms: 0 },
            Action::KeepMembership { seals: encode(&SealChain(seals)), validators: None },
        ];
        let change =
            self.sign_again(self.approve_change(Authority::Quorum, actions, 0..3), first_key);
        CertifiedSeal {
            certificate,
            seal: Arc::new(Seal { changes: vec![change], ..Seal::default() }),
        }
    }

    fn verify_restart(
        &self,
        seals: Vec<CertifiedSeal>,
        first_key: &AdminKey,
    ) -> Result<EpochHistory, SealError> {
        let reader = self.create_reader();
        reader.append_seals(&[self.create_restart(seals, first_key)]).map(|()| reader)
    }
}

#[test]
fn restart_has_only_an_admin_key_that_its_member_has_signed() {
    let mut chain = TestChain::new(4, true);
    let [old_key, new_key] = ["admin", "new admin"].map(|role| derive_key(role, 0));
    let key = NewKey::new(&new_key, chain.create_purpose("m0", OWN));
    let rotation = chain.approve_change(OWN, vec![Action::SetAdminKey { member: FIRST, key }], [0]);
    let forged = chain.certify_seal(chain.sign_again(rotation.clone(), &new_key));
    let expected = Some(ChangeError::Approval(FIRST).into());
    assert_eq!(chain.verify_restart(vec![forged], &new_key).err(), expected);

    chain.seal_change(rotation);
    let seals = chain.epochs.list_all_seals();
    assert_eq!(chain.verify_restart(seals.clone(), &old_key).err(), expected);
    assert_eq!(chain.verify_restart(Vec::new(), &new_key).err(), expected);
    let latest = chain.verify_restart(seals, &new_key).unwrap().get_latest();
    assert_eq!(latest.descriptor.members, chain.epochs.get_latest().descriptor.members);
}

#[test]
fn key_that_only_a_kept_seal_had_in_force_is_not_installed_again() {
    let mut chain = TestChain::new(4, true);
    ["second", "third"].into_iter().for_each(|role| chain.rotate_key(role));
    let reader =
        chain.verify_restart(chain.epochs.list_all_seals(), &derive_key("admin", 0)).unwrap();
    let change = chain.approve_change(OWN, vec![chain.create_rotation(0, "second")], [0]);
    assert_eq!(reader.check_new_proposal(&change.proposal), Err(ChangeError::RetiredKey(FIRST)));
}

#[test]
fn restart_drops_an_admitted_member_unless_too_few_validators_would_remain() {
    let mut chain = TestChain::new(4, true);
    let count_validators = |chain: &TestChain| {
        let sealed = chain.create_reader().get_latest();
        let membership = sealed.verify_membership(&chain.epochs.list_all_seals())?;
        Ok::<_, SealError>(membership.descriptor.iterate_validators().count())
    };
    for (removed, approvers) in [(3, [0, 1, 2, 4]), (2, [0, 1, 4, 5])] {
        let admission = chain.create_new_member();
        chain.seal_change(chain.approve_change(Authority::Quorum, vec![admission], 0..3));
        assert_eq!(count_validators(&chain), Ok(usize::from(removed) + 1));
        let removal = Action::RemoveMember { member: MemberIndex(removed) };
        chain.seal_change(chain.approve_change(Authority::Quorum, vec![removal], approvers));
    }
    assert!(matches!(
        count_validators(&chain),
        Err(SealError::Change(ChangeError::NoQuorum { .. }))
    ));
}

#[test]
fn nesting_of_restarts_is_bounded() {
    let (mut chain, key) = (TestChain::new(4, true), derive_key("admin", 0));
    for _ in 0..=MAX_KEPT_RESTART_DEPTH {
        chain.epochs = chain.verify_restart(chain.epochs.list_all_seals(), &key).unwrap();
    }
    assert_eq!(
        chain.verify_restart(chain.epochs.list_all_seals(), &key).err(),
        Some(SealError::KeptSeals)
    );
}

#[test]
fn running_ledger_orders_no_kept_seals() {
    let action = Action::KeepMembership { seals: Vec::new(), validators: None };
    assert_eq!(TestChain::new(4, true).check_by_quorum(vec![action]), Err(ChangeError::Restart));
}

#[test]
fn validator_key_is_bound_to_its_draft_except_in_a_restart_of_release_3() {
    let (chain, admin_key) = (TestChain::new(4, true), derive_key("admin", 0));
    let mut draft = chain.create_restart(Vec::new(), &admin_key).seal.changes[0].proposal.clone();
    let (genesis_root, latest) = (chain.epochs.genesis_root(), chain.epochs.get_latest());
    let accepts_name = |draft: &ChangeProposal, name: &str| {
        let purpose = chain.create_purpose(name, Authority::Quorum);
        let key = Box::new(NewValidatorKey::new(&ValidatorKeys::from_seed(&[7; 32]), purpose));
        let mut actions = draft.actions.clone();
        actions.push(Action::SetValidatorKey { member: FIRST, key });
        let change = chain.approve_change(Authority::Quorum, actions, 0..3);
        latest.descriptor.verify_change(&change, genesis_root).is_ok()
    };
    let names = [
        KeyPurpose::format_draft_name(FIRST, draft.get_signing_digest(genesis_root)),
        KeyPurpose::format_draft_name(FIRST, Digest::default()),
        KeyPurpose::format_index_name(FIRST),
        "m0".into(),
    ];
    assert_eq!(
        names.each_ref().map(|name| accepts_name(&draft, name)),
        [true, false, false, false]
    );
    draft.actions.pop();
    assert_eq!(names.each_ref().map(|name| accepts_name(&draft, name)), [false, false, true, true]);
}

#[test]
fn restart_bounds_the_times_of_a_kept_seal_and_a_repair_keeps_the_end_of_a_notice() {
    const DAY_MS: u64 = 86_400_000;
    let mut chain = TestChain::new(4, true);
    let now_ms = chain.now_ms;
    chain.now_ms += 365 * DAY_MS;
    chain.rotate_key("second");
    let key =
        NewKey::new(&derive_key("new admin", 1), chain.create_purpose("m1", Authority::Quorum));
    let notice = vec![Action::SetAdminKey { member: MemberIndex(1), key }];
    chain.seal_change(chain.approve_change(Authority::Quorum, notice, 0..3));
    let kept = chain.epochs.get_latest().descriptor.clone();
    let apply_restart = |time_repair, unix_ms, discard: Option<Action>| {
        let mut actions = vec![
            Action::Restart { height: Height(0), header_digest: Digest::default(), time_repair },
            Action::BindSignatures { proposed_at_ms: unix_ms },
        ];
        actions.extend(discard);
        let proposal = chain.approve_change(Authority::Quorum, actions, 0..3).proposal;
        kept.apply_proposal(&proposal, unix_ms).unwrap()
    };
    let get_end_ms = |descriptor: &EpochDescriptor| {
        descriptor.clock.to_unix_ms(descriptor.members[1].admin_key_notice.unwrap().end_ms)
    };

    let retired_accounts = AccountRange { start: AccountId(0), end: AccountId(0) };
    let restarted = apply_restart(None, now_ms, Some(Action::DiscardHeights { retired_accounts }));
    assert_eq!(get_end_ms(&restarted), now_ms + limits::ADMIN_KEY_NOTICE_MS);
    let rotation = chain.approve_change(OWN, vec![chain.create_rotation(0, "third")], [0]);
    assert_eq!(restarted.apply_proposal(&rotation.proposal, now_ms).err(), None);

    let repair = TimeRepair { unix_ms: chain.now_ms, timestamp_ms: chain.now_ms + 6 * DAY_MS };
    let repaired = apply_restart(Some(repair), chain.now_ms, None);
    assert!(get_end_ms(&repaired).abs_diff(get_end_ms(&kept)) <= 1);
}
