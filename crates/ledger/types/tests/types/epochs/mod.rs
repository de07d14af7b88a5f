//! Who may change what, and what a reader accepts from the genesis root alone.

mod chain;
mod membership;
mod repeated_grants;
mod rules;
mod waivers;

use std::sync::Arc;

use silverbrook_types::*;

use self::chain::{TestChain, derive_key, derive_seed};

const FIRST: MemberIndex = MemberIndex(0);
const OWN: Authority = Authority::Member(FIRST);

impl TestChain {
    fn check_change(&self, change: &ApprovedChange) -> Result<(), ChangeError> {
        self.epochs.get_latest().members.check_change(change, self.now_ms)
    }

    fn check_by_quorum(&self, actions: Vec<Action>) -> Result<(), ChangeError> {
        self.check_change(&self.approve_change(Authority::Quorum, actions, 0..3))
    }

    fn rotate_key(&mut self, role: &str) {
        self.seal_change(self.approve_change(OWN, vec![self.create_rotation(0, role)], [0]));
    }

    fn sign_again(&self, mut change: ApprovedChange, key: &AdminKey) -> ApprovedChange {
        let digest = change.proposal.get_signing_digest(self.epochs.genesis_root());
        change.approvals[0].signature = ApprovalSignature::Admin(key.sign_digest(digest));
        change
    }

    /// The change with which the first member installs `admin_key` after a notice.
    fn claim_admin_key(&self, admin_key: &AdminKey) -> ApprovedChange {
        let key = NewKey::new(admin_key, self.create_purpose("m0", OWN));
        let change =
            self.approve_change(OWN, vec![Action::SetAdminKey { member: FIRST, key }], [0]);
        self.sign_again(change, admin_key)
    }

    fn create_new_member(&mut self) -> Action {
        let index = self.validator_keys.len() as u16;
        let (name, keys) =
            (format!("m{index}"), ValidatorKeys::from_seed(&derive_seed("validator", index)));
        let purpose = self.create_purpose(&name, Authority::Quorum);
        let [admin_key, transfer_key] =
            ["admin", "transfer"].map(|role| NewKey::new(&derive_key(role, index), purpose));
        let validator_key = NewValidatorKey::new(&keys, purpose);
        self.validator_keys.push(keys);
        Action::AddMember(Box::new(NewMember { name, admin_key, transfer_key, validator_key }))
    }

    fn sign_request(&self, role: &str) -> SignedRequest {
        let request = Request::new(
            RequestKey { member: FIRST, id: RequestId::default() },
            0,
            vec![Operation::OpenAccount],
        );
        request.sign(self.epochs.genesis_root(), &derive_key(role, 0))
    }

    fn can_pay(&self, role: &str) -> bool {
        self.sign_request(role).verify(&self.epochs.get_latest().members).is_ok()
    }
}

#[test]
fn only_the_current_key_of_an_unfrozen_member_pays() {
    let mut chain = TestChain::new(4, true);
    chain.rotate_key("second");
    assert_eq!([chain.can_pay("transfer"), chain.can_pay("second")], [false, true]);
    for is_frozen in [true, false] {
        chain.seal_change(chain.approve_change(
            Authority::Quorum,
            vec![Action::SetFrozen { member: FIRST, is_frozen }],
            1..4,
        ));
        assert_eq!(chain.can_pay("second"), !is_frozen);
    }
    chain.seal_change(chain.approve_change(
        OWN,
        vec![Action::RevokeTransferKey { member: FIRST }],
        [0],
    ));
    assert!(!chain.can_pay("second"));
    let was_valid = |role| chain.epochs.verify_past_request(chain.sign_request(role)).is_ok();
    assert_eq!(["transfer", "second", "other"].map(was_valid), [true, true, false]);
}

#[test]
fn change_needs_the_right_approvals_once_and_in_time() {
    use ChangeError::*;
    let mut chain = TestChain::new(4, true);
    let (own, other) = (chain.create_rotation(0, "new"), chain.create_rotation(1, "new"));
    let remove = Action::RemoveMember { member: FIRST };
    for (authority, actions, approvers, expected) in [
        (OWN, vec![own.clone()], vec![1], IneligibleApprover(MemberIndex(1))),
        (OWN, vec![other], vec![0], NeedsQuorum(FIRST)),
        (OWN, vec![remove.clone()], vec![0], NeedsQuorum(FIRST)),
        (OWN, vec![own.clone(), chain.create_rotation(0, "newer")], vec![0], NeedsQuorum(FIRST)),
        (OWN, vec![chain.create_rotation(0, "admin")], vec![0], DuplicateKey(FIRST)),
        (
            Authority::Quorum,
            vec![remove.clone()],
            vec![0, 1],
            TooFewApprovals { actual: 2, expected: 3 },
        ),
        (Authority::Quorum, vec![remove], vec![0, 1, 1], ApprovalOrder),
    ] {
        assert_eq!(
            chain.check_change(&chain.approve_change(authority, actions, approvers)),
            Err(expected)
        );
    }
    let change = chain.approve_change(OWN, vec![own], [0]);
    let mut altered = change.clone();
    altered.proposal.actions = vec![chain.create_rotation(0, "other")];
    assert_eq!(chain.check_change(&altered), Err(Approval(FIRST)));
    let late =
        chain.epochs.get_latest().members.check_change(&change, change.proposal.expiry_ms + 1);
    assert!(matches!(late, Err(Expired { .. })));
    chain.seal_change(change.clone());
    chain.rotate_key("newer");
    assert!(matches!(chain.check_change(&change), Err(Sequence { actual: 0, expected: 2, .. })));
}

#[test]
fn pending_key_of_another_member_cannot_be_copied() {
    let chain = TestChain::new(4, true);
    let Action::SetTransferKey { key, .. } = chain.create_rotation(1, "new") else {
        unreachable!()
    };
    let create_key = |seed, name| {
        NewValidatorKey::new(
            &ValidatorKeys::from_seed(&[seed; 32]),
            chain.create_purpose(name, OWN),
        )
    };
    let mixed_key =
        NewValidatorKey { identity_key: create_key(1, "m0").identity_key, ..create_key(2, "m1") };
    for action in [
        Action::SetTransferKey { member: FIRST, key },
        Action::SetValidatorKey { member: FIRST, key: Box::new(mixed_key) },
    ] {
        assert_eq!(
            chain.check_change(&chain.approve_change(OWN, vec![action], [0])),
            Err(ChangeError::Possession("m0".into()))
        );
    }
}

#[test]
fn stolen_admin_key_neither_blocks_its_replacement_nor_delays_that_of_other_keys() {
    let mut chain = TestChain::new(64, true);
    let new_admin_key = derive_key("new admin", 0);
    let key = NewKey::new(&new_admin_key, chain.create_purpose("m0", Authority::Quorum));
    let replacement = chain.approve_change(
        Authority::Quorum,
        vec![Action::SetAdminKey { member: FIRST, key }],
        1..44,
    );
    // As the member's transfer key, the pending key would be a duplicate for the quorum.
    let copy = chain.approve_change(OWN, vec![Action::SetTransferKey { member: FIRST, key }], [0]);
    assert_eq!(chain.check_change(&copy), Err(ChangeError::Possession("m0".into())));

    (0..4).for_each(|count| chain.rotate_key(&format!("thief {count}")));
    chain.seal_change(replacement);
    chain.now_ms += limits::ADMIN_KEY_NOTICE_MS;
    chain.seal_change(chain.claim_admin_key(&new_admin_key));
    let rotation = chain.approve_change(OWN, vec![chain.create_rotation(0, "new")], [0]);
    assert_eq!(chain.check_change(&rotation), Err(ChangeError::Approval(FIRST)));
    assert_eq!(chain.check_change(&chain.sign_again(rotation, &new_admin_key)), Ok(()));
}

#[test]
fn quorum_replaces_an_admin_key_only_after_a_notice_that_it_can_withdraw() {
    use ChangeError::*;
    let mut chain = TestChain::new(4, true);
    let (member_key, impostor_key) = (derive_key("new admin", 0), derive_key("impostor", 0));
    let give_notice = |chain: &mut TestChain, key| {
        let key = NewKey::new(key, chain.create_purpose("m0", Authority::Quorum));
        let actions = vec![Action::SetAdminKey { member: FIRST, key }];
        let end_ms = chain.now_ms + limits::ADMIN_KEY_NOTICE_MS;
        chain.seal_change(chain.approve_change(Authority::Quorum, actions, 1..4));
        end_ms
    };
    chain.now_ms = give_notice(&mut chain, &impostor_key) - 1;
    let early_claim = chain.claim_admin_key(&impostor_key);
    assert_eq!(chain.check_change(&early_claim), Err(NoticePeriod { member: FIRST, minutes: 1 }));

    // The old key can stop payments, but can neither install a key nor end the notice.
    let cancel = Action::CancelAdminKey { member: FIRST };
    let check_own = |chain: &TestChain, action| {
        chain.check_change(&chain.approve_change(OWN, vec![action], [0]))
    };
    assert_eq!(check_own(&chain, Action::RevokeTransferKey { member: FIRST }), Ok(()));
    assert_eq!(check_own(&chain, chain.create_rotation(0, "new")), Err(UnderNotice(FIRST)));
    assert_eq!(check_own(&chain, cancel.clone()), Err(NeedsQuorum(FIRST)));
    let revocation =
        chain.approve_change(OWN, vec![Action::RevokeTransferKey { member: FIRST }], [0]);
    assert_eq!(
        chain.check_change(&chain.sign_again(revocation, &impostor_key)),
        Err(Approval(FIRST))
    );

    chain.seal_change(chain.approve_change(Authority::Quorum, vec![cancel.clone()], 0..3));
    assert_eq!(chain.check_change(&chain.claim_admin_key(&impostor_key)), Err(Approval(FIRST)));
    assert_eq!(chain.check_by_quorum(vec![cancel]), Err(NoNotice(FIRST)));
    chain.rotate_key("new");

    // A frozen member can claim its key too.
    chain.now_ms = give_notice(&mut chain, &member_key) - limits::MIN_EPOCH_MS;
    let freeze = vec![Action::SetFrozen { member: FIRST, is_frozen: true }];
    chain.seal_change(chain.approve_change(Authority::Quorum, freeze, 1..4));
    let claim = chain.claim_admin_key(&member_key);
    let old_key = derive_key("admin", 0);
    assert_eq!(
        chain.check_change(&chain.sign_again(claim.clone(), &old_key)),
        Err(Approval(FIRST))
    );
    chain.seal_change(claim);
    let record = chain.epochs.get_latest().descriptor.members[0].clone();
    assert_eq!(
        (record.admin_key, record.admin_key_notice),
        (Some(member_key.get_public_key()), None)
    );
}

#[test]
fn next_epoch_starts_with_the_sealing_leader_unless_the_seal_replaces_it() {
    let order = TestChain::new(4, true).epochs.get_latest().committee.compute_leader_order();
    let position = order.iter().position(|&validator| validator == ValidatorIndex(0)).unwrap();
    let mut cycle = order.iter().copied().cycle().skip(position);
    let (leader, successor) = (cycle.next().unwrap(), cycle.next().unwrap());
    let find_first_leader = |create_actions: &dyn Fn(&mut TestChain) -> Vec<Action>| {
        let mut chain = TestChain::new(4, true);
        let actions = create_actions(&mut chain);
        chain.seal_change(chain.approve_change(Authority::Quorum, actions, 0..3));
        chain.epochs.get_latest().committee.compute_leader_order()[0]
    };
    let rekey = |chain: &mut TestChain| {
        let purpose = chain.create_purpose("m0", Authority::Quorum);
        let key = Box::new(NewValidatorKey::new(&ValidatorKeys::from_seed(&[9; 32]), purpose));
        vec![Action::SetValidatorKey { member: FIRST, key }]
    };
    let replace = |chain: &mut TestChain| {
        vec![chain.create_new_member(), Action::RemoveMember { member: FIRST }]
    };
    assert_eq!(find_first_leader(&|chain| vec![chain.create_new_member()]), leader);
    assert_eq!(find_first_leader(&rekey), successor);
    assert_eq!(find_first_leader(&replace), successor);
}

#[test]
fn approval_does_not_count_on_another_ledger_with_the_same_keys() {
    let (chain, other) = (TestChain::new(4, true), TestChain::new(5, true));
    let change = other.approve_change(OWN, vec![Action::RevokeTransferKey { member: FIRST }], [0]);
    assert_eq!(other.check_change(&change), Ok(()));
    assert_eq!(chain.check_change(&change), Err(ChangeError::Approval(FIRST)));
}

#[test]
fn online_keys_approve_only_together_and_until_an_admin_key_is_registered() {
    let mut chain = TestChain::new(4, false);
    let approve = |chain: &TestChain, action, validator: usize| {
        let mut change = chain.approve_change(OWN, vec![action], [0]);
        let digest = change.proposal.get_signing_digest(chain.epochs.genesis_root());
        let (transfer, identity) = (
            derive_key("transfer", 0).sign_digest(digest),
            chain.validator_keys[validator].sign_identity(digest),
        );
        change.approvals[0].signature = ApprovalSignature::OnlineKeys { transfer, identity };
        change
    };
    let register = Action::SetAdminKey {
        member: FIRST,
        key: NewKey::new(&derive_key("admin", 0), chain.create_purpose("m0", OWN)),
    };
    assert_eq!(
        chain.check_change(&approve(&chain, register.clone(), 1)),
        Err(ChangeError::Approval(FIRST))
    );
    chain.seal_change(approve(&chain, register, 0));
    assert_eq!(
        chain.check_change(&approve(&chain, chain.create_rotation(0, "new"), 0)),
        Err(ChangeError::Approval(FIRST))
    );
    chain.rotate_key("new");
}

#[test]
fn member_cannot_pause_the_ledger_often_but_can_always_revoke() {
    let mut chain = TestChain::new(64, true);
    (0..4).for_each(|count| chain.rotate_key(&format!("key {count}")));
    let rotate = |chain: &TestChain| {
        chain.check_change(&chain.approve_change(OWN, vec![chain.create_rotation(0, "new")], [0]))
    };
    let Err(ChangeError::RateLimited { delay_ms, .. }) = rotate(&chain) else {
        panic!("a fifth change was accepted")
    };
    let revoke = |chain: &TestChain| {
        chain.approve_change(OWN, vec![Action::RevokeTransferKey { member: FIRST }], [0])
    };
    chain.seal_change(revoke(&chain));
    assert_eq!(chain.check_change(&revoke(&chain)), Err(ChangeError::NoTransferKey(FIRST)));
    chain.now_ms += delay_ms;
    assert_eq!(rotate(&chain), Ok(()));
}

#[test]
fn voters_refuse_a_change_that_installs_a_retired_key() {
    let mut chain = TestChain::new(4, true);
    chain.rotate_key("new");
    let change = chain.approve_change(OWN, vec![chain.create_rotation(0, "transfer")], [0]);
    let expected = ChangeError::RetiredKey(FIRST);
    assert_eq!(chain.check_change(&change), Err(expected.clone()));
    let latest = chain.epochs.get_latest();
    let seal = Seal { epoch: latest.epoch(), changes: vec![change.clone()], ..Seal::default() };
    let (batch, members) = (Batch::from_seal(seal), &latest.members);
    assert_eq!(batch.check_for_vote(members, chain.now_ms), Err(SealError::from(expected).into()));

    // An earlier release may have finalized such a seal.
    assert_eq!(batch.check(members, chain.now_ms), Ok(()));
    chain.seal_change(change);
    chain.create_reader().append_seals(&chain.epochs.list_all_seals()).unwrap();

    // The key of a discarded epoch is not retired.
    let key = derive_key("new", 0).get_public_key();
    assert_eq!(chain.epochs.find_key_holder(key), Some(FIRST));
    assert_eq!(chain.epochs.copy_through(Epoch(0)).find_key_holder(key), None);
}

#[test]
fn seal_omits_a_quorum_rotation_that_a_revocation_in_it_voids() {
    let chain = TestChain::new(4, true);
    let actions = vec![
        chain.create_rotation_by(Authority::Quorum, 0, "new"),
        Action::UseSequence { member: FIRST, sequence: 0 },
    ];
    let changes = vec![
        chain.approve_change(OWN, vec![Action::RevokeTransferKey { member: FIRST }], [0]),
        chain.approve_change(Authority::Quorum, actions, 1..4),
    ];
    assert_eq!(chain.check_change(&changes[1]), Ok(()));
    let members = &chain.epochs.get_latest().members;
    let seal = members.build_seal(ValidatorIndex(0), &changes, chain.now_ms).unwrap();
    assert_eq!(seal.changes, changes[..1]);
    assert!(Batch::from_seal(Seal { changes, ..seal }).check(members, chain.now_ms).is_err());
}

#[test]
fn leader_and_voters_refuse_too_many_removals_but_a_finalized_seal_verifies() {
    let mut chain = TestChain::new(4, true);
    let removals = (1..4).map(|index| Action::RemoveMember { member: MemberIndex(index) });
    let change = chain.approve_change(Authority::Quorum, removals.collect(), 0..3);
    let expected = ChangeError::TooManyRemovals { removed_count: 3, max_count: 2 };
    assert_eq!(chain.check_change(&change), Err(expected.clone()));
    let members = &chain.epochs.get_latest().members;
    let batch = Batch::from_seal(Seal { changes: vec![change.clone()], ..Seal::default() });
    assert_eq!(batch.check_for_vote(members, chain.now_ms), Err(SealError::from(expected).into()));
    assert_eq!(batch.check(members, chain.now_ms), Ok(()));
    chain.seal_change(change);
}

#[test]
fn committee_keeps_its_indexes_and_a_working_quorum() {
    let mut chain = TestChain::new(4, true);
    let remove = |index| Action::RemoveMember { member: MemberIndex(index) };
    let [fifth, sixth] = [chain.create_new_member(), chain.create_new_member()];
    for actions in [vec![fifth.clone(), sixth], (0..4).map(remove).collect()] {
        assert!(matches!(chain.check_by_quorum(actions), Err(ChangeError::NoQuorum { .. })));
    }
    chain.seal_change(chain.approve_change(Authority::Quorum, vec![fifth, remove(1)], 0..3));
    let committee = chain.epochs.get_latest().committee.clone();
    assert_eq!(
        committee.validators().map(|validator| validator.0).collect::<Vec<_>>(),
        [0, 2, 3, 4]
    );
    assert_eq!((committee.quorum(), committee.index_count()), (3, 5));
    assert_eq!(
        chain.check_by_quorum(vec![remove(3)]),
        Err(ChangeError::IneligibleApprover(MemberIndex(1)))
    );
    let mut certificate = chain.certify_header(chain.create_header(1));
    assert!(chain.epochs.verify_certificate(certificate.clone()).is_ok());
    certificate.signers.insert(ValidatorIndex(1));
    assert!(matches!(
        chain.epochs.verify_certificate(certificate),
        Err(VerificationError::SignerSet(_))
    ));
}

#[test]
fn certificate_counts_only_between_the_seals_of_its_epoch() {
    let mut chain = TestChain::new(4, true);
    let [before, beside, after] =
        [9, 10, 11].map(|offset| chain.certify_header(chain.create_header(offset)));
    chain.rotate_key("new");
    let next = chain.certify_header(chain.create_header(1));
    let early = chain.certify_header(FinalityHeader { height: Height(5), ..next.statement });
    assert_eq!(
        chain.create_reader().verify_certificate(next.clone()),
        Err(VerificationError::UnknownEpoch(Epoch(1)))
    );
    let results = [before, beside, after, next, early]
        .map(|certificate| chain.epochs.verify_certificate(certificate).is_ok());
    assert_eq!(results, [true, false, false, true, false]);
}

#[test]
fn reader_needs_both_the_voters_and_the_admin_keys_for_a_seal() {
    let mut chain = TestChain::new(4, true);
    let change = chain.approve_change(OWN, vec![chain.create_rotation(0, "other")], [0]);
    let mut unapproved = change.clone();
    unapproved.approvals[0].signature = ApprovalSignature::Admin(Ed25519Signature::default());
    let (valid, unapproved) = (chain.certify_seal(change), chain.certify_seal(unapproved));
    let mut uncertified = valid.clone();
    uncertified.certificate.signature = unapproved.certificate.signature;
    let unordered = CertifiedSeal {
        certificate: chain.certify_header(chain.create_header(10)),
        ..valid.clone()
    };
    for link in [unapproved, uncertified, unordered] {
        assert!(chain.epochs.append_seals(&[link]).is_err());
    }
    chain.rotate_key("second");
    chain.rotate_key("third");
    assert_eq!(chain.epochs.append_seals(&[valid]), Err(SealError::Conflict(Epoch(0))));
    let (reader, seals) = (chain.create_reader(), chain.epochs.list_all_seals());
    assert!(matches!(reader.append_seals(&seals[1..]), Err(SealError::Epoch { .. })));
    reader.append_seals(&seals[..1]).and_then(|()| reader.append_seals(&seals)).unwrap();
    assert_eq!(reader.get_latest().descriptor, chain.epochs.get_latest().descriptor);
}

#[test]
fn leader_seals_the_valid_changes_and_voters_refuse_any_other() {
    let mut chain = TestChain::new(4, true);
    chain.rotate_key("second");
    let changes = [(2, 2), (1, 3), (0, 0)].map(|(member, approver)| {
        chain.approve_change(
            Authority::Member(MemberIndex(member)),
            vec![chain.create_rotation(member, "new")],
            [approver],
        )
    });
    let (members, now_ms) = (chain.epochs.get_latest().members.clone(), chain.now_ms);
    assert_eq!(members.build_seal(ValidatorIndex(0), &changes, now_ms - 1), None);
    let seal = members.build_seal(ValidatorIndex(0), &changes, now_ms).unwrap();
    assert_eq!(seal.changes, [changes[2].clone(), changes[0].clone()]);
    let batch = Arc::new(Batch::from_seal(seal.clone()));
    assert_eq!(batch.check(&members, now_ms), Ok(()));
    assert!(batch.check(&members, now_ms - 1).is_err());
    for invalid in [
        Seal { epoch: Epoch(0), ..seal.clone() },
        Seal { changes: Vec::new(), ..seal },
        Seal { changes: changes.into_iter().rev().collect(), ..seal },
    ] {
        assert!(Batch::from_seal(invalid).check(&members, now_ms).is_err());
    }
    let chained = ChainBatch::new(chain.create_header(1).get_batch_ref(), now_ms, batch.clone());
    assert_eq!(borsh::from_slice(&encode(&(&batch, &chained))).ok(), Some((batch, chained)));
}

#[test]
fn restart_ends_an_epoch_at_exactly_the_approved_header() {
    let chain = TestChain::new(4, true);
    let [certificate, later] =
        [7, 8].map(|offset| chain.certify_header(chain.create_header(offset)));
    let action = Action::Restart {
        height: Height(7),
        header_digest: certificate.statement.compute_digest(),
        time_repair: None,
    };
    let create_link = |authority, approvers, certificate: &FinalityCertificate| {
        let changes = vec![chain.approve_change(authority, vec![action.clone()], approvers)];
        CertifiedSeal {
            certificate: certificate.clone(),
            seal: Arc::new(Seal { changes, ..Seal::default() }),
        }
    };
    assert_eq!(chain.check_by_quorum(vec![action.clone()]), Err(ChangeError::Restart));
    for link in [
        create_link(OWN, 0..1, &certificate),
        create_link(Authority::Quorum, 0..2, &certificate),
        create_link(Authority::Quorum, 0..3, &later),
    ] {
        assert!(chain.epochs.append_seals(&[link]).is_err());
    }
    chain.epochs.append_seals(&[create_link(Authority::Quorum, 0..3, &certificate)]).unwrap();
    chain
        .epochs
        .append_seals(&[CertifiedSeal {
            seal: chain.epochs.list_all_seals()[0].seal.clone(),
            certificate,
        }])
        .unwrap();
    assert_eq!(
        chain.epochs.verify_certificate(later),
        Err(VerificationError::OutsideEpoch(Epoch(0)))
    );
}

/// Circuit 1 has no rule for a full account tree, so an open past it could mint.
#[test]
fn genesis_whose_accounts_and_quotas_exceed_the_tree_is_refused() {
    let mut genesis = TestChain::new(4, true).epochs.genesis().clone();
    genesis.account_count = 2;
    genesis.members[0].account_quota = limits::MAX_ACCOUNTS - 2;
    assert_eq!(EpochHistory::new(genesis.clone()).err(), None);
    genesis.members[3].account_quota = 1;
    let expected = GenesisError::AccountCapacity(u64::from(limits::MAX_ACCOUNTS) + 1);
    assert_eq!(EpochHistory::new(genesis).err(), Some(expected));
}
