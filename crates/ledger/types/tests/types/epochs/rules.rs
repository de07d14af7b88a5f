//! The activation of rules version 2, and the timeline of a request.

use silverbrook_types::limits::CIRCUIT_1_PARAMETERS;
use silverbrook_types::*;

use super::FIRST;
use super::chain::{TestChain, derive_key};

const ACTIVATION: Action = Action::SetRulesVersion { version: 2 };

impl TestChain {
    pub(super) fn with_rules(
        rules_version: u16,
        proof_parameters: Digest,
    ) -> Result<Self, GenesisError> {
        let chain = Self::new(4, true);
        let genesis = chain.epochs.genesis().clone();
        let genesis = GenesisDescriptor { rules_version, proof_parameters, ..genesis };
        Ok(Self { epochs: EpochHistory::new(genesis)?, ..chain })
    }

    fn restart_from_genesis(&self, proposed_at_ms: u64) -> EpochHistory {
        self.restart_with_actions(&[Action::BindSignatures { proposed_at_ms }])
    }

    pub(super) fn restart_with_actions(&self, later_actions: &[Action]) -> EpochHistory {
        let mut link = self.create_restart(Vec::new(), &derive_key("admin", 0));
        let actions = &mut std::sync::Arc::make_mut(&mut link.seal).changes[0].proposal.actions;
        actions.truncate(1);
        actions.extend_from_slice(later_actions);
        let reader = self.create_reader();
        reader.append_trusted_seals(&[link]).unwrap();
        reader
    }
}

/// The request has a key if `has_key`, and names the latest timeline of `epochs`.
fn sign_request(epochs: &EpochHistory, has_key: bool) -> SignedRequest {
    let key = has_key.then(KeyDigest::default);
    let call = Call { key, operations: vec![Operation::OpenAccount], ..Call::default() };
    let key = RequestKey { member: FIRST, id: RequestId::default() };
    Request::from_calls(key, 0, Lane::Keys, Height(0), Salt::default(), [call])
        .on_timeline(&epochs.get_latest().members)
        .sign(epochs.genesis_root(), &derive_key("transfer", 0))
}

/// The error of admission, which must equal that of a voter.
fn find_error(epochs: &EpochHistory, signed: &SignedRequest) -> Option<RequestError> {
    let members = &epochs.get_latest().members;
    let error = signed.clone().verify(members).err();
    let batch_error = Batch::new(vec![signed.clone()]).check(members, 0).err();
    assert_eq!(batch_error, error.clone().map(BatchError::from));
    error
}

#[test]
fn seal_activates_rules_2_and_keeps_the_earlier_requests_valid() {
    let mut chain = TestChain::with_rules(1, Digest::default()).unwrap();
    let earlier = sign_request(&chain.epochs, true);
    let fields = TaggedList::from_iter([RequestField::Timeline(TimelineId::default())]);
    let request = Request { fields, ..earlier.request.clone() };
    assert_eq!(borsh::from_slice(&encode(&request)).ok().as_ref(), Some(&request));
    let error = RulesError::NotActive { required: 2, active: 1 };
    assert_eq!(request.check_form(&chain.epochs.get_latest().members), Err(error.into()));

    chain.seal_change(chain.approve_change(Authority::Quorum, vec![ACTIVATION], 0..3));
    assert_eq!(request.check_form(&chain.epochs.get_latest().members), Ok(()));
    assert_eq!(find_error(&chain.epochs, &earlier), None);
    assert_eq!(sign_request(&chain.epochs, true), earlier);
    assert!(request.check_form(&chain.epochs.get_epoch(Epoch(0)).unwrap().members).is_err());
}

#[test]
fn reference_of_over_35_characters_needs_rules_2() {
    let mut chain = TestChain::with_rules(1, Digest::default()).unwrap();
    let key = sign_request(&chain.epochs, true).request.key;
    let [short, long] = ["𝄞".repeat(35), "x".repeat(36)].map(|text| {
        let mut call = Call::default();
        call.push_transfer(Transfer::default(), text.parse().unwrap());
        Request::from_calls(key, 0, Lane::Keys, Height(0), Salt::default(), [call])
    });
    let members = chain.epochs.get_latest().members.clone();
    let error = RulesError::NotActive { required: 2, active: 1 };
    assert_eq!(
        (short.check_form(&members), long.check_form(&members)),
        (Ok(()), Err(error.into()))
    );
    chain.seal_change(chain.approve_change(Authority::Quorum, vec![ACTIVATION], 0..3));
    let latest = chain.epochs.get_latest();
    assert_eq!(long.check_form(&latest.members), Ok(()));
    // A replica that is still before the seal would be banned for forwarding it.
    assert!(!members.accepts_request_of(&latest.members, &long));
    assert!(members.accepts_request_of(&latest.members, &short));
}

#[test]
fn seal_of_rules_2_invalidates_only_a_request_whose_id_names_another_expiry() {
    let mut chain = TestChain::with_rules(1, Digest::default()).unwrap();
    let bound = sign_request(&chain.epochs, false);
    let reused = Request { expiry_ms: 1, ..bound.request.clone() };
    let reused = reused.sign(chain.epochs.genesis_root(), &derive_key("transfer", 0));
    assert_eq!(find_error(&chain.epochs, &reused), None);
    let earlier = chain.epochs.get_latest().members.clone();
    assert!(!earlier.binds_ids_since(u64::MAX));

    chain.seal_change(chain.approve_change(Authority::Quorum, vec![ACTIVATION], 0..3));
    let error = RequestError::IdExpiry { expiry_ms: 1, id_expiry_ms: 0 };
    assert_eq!(find_error(&chain.epochs, &reused), Some(error));
    let latest = chain.epochs.get_latest();
    assert!(latest.members.accepts_request_of(&earlier, &bound.request));
    assert!(!latest.members.accepts_request_of(&earlier, &reused.request));
    assert!(chain.epochs.verify_past_request(reused).is_ok());
    let seal_ms = latest.committee.start_header().timestamp_ms;
    assert!(latest.members.binds_ids_since(seal_ms + 1));
    assert!(!latest.members.binds_ids_since(seal_ms));
}

#[test]
fn successor_of_an_id_keeps_its_expiry_and_that_of_a_random_id_is_unchanged() {
    let first = RequestId::new(1_800_000_000_000, 7);
    let second = first.compute_successor();
    assert_eq!(second.get_expiry_ms(), first.get_expiry_ms());
    assert_ne!(second, first);
    let random = RequestId([7; 16]);
    assert_eq!(random.compute_successor().0, Digest::compute("next request id", &random).0[..16]);
}

#[test]
fn salt_needs_rules_2_and_room_for_its_rows() {
    let mut chain = TestChain::with_rules(1, Digest::default()).unwrap();
    let mut batch =
        Batch::new(vec![sign_request(&chain.epochs, false); limits::MAX_BATCH_OPERATIONS - 2]);
    batch.add_salt();
    assert_eq!(borsh::from_slice(&encode(&batch)).ok().as_ref(), Some(&batch));
    let error = RulesError::NotActive { required: 2, active: 1 };
    assert_eq!(batch.check_form(&chain.epochs.get_latest().members), Err(error.into()));
    chain.seal_change(chain.approve_change(Authority::Quorum, vec![ACTIVATION], 0..3));
    assert_eq!(batch.check_form(&chain.epochs.get_latest().members), Ok(()));
    batch.requests.push(batch.requests[0].clone());
    let error = BatchError::OperationCount(limits::MAX_BATCH_OPERATIONS + 1);
    assert_eq!(batch.check_form(&chain.epochs.get_latest().members), Err(error));
}

#[test]
#[ignore = "known failure: no rule requires the salt, so a leader can omit it"]
fn batch_without_its_salt_is_refused() {
    let mut chain = TestChain::with_rules(1, Digest::default()).unwrap();
    chain.seal_change(chain.approve_change(Authority::Quorum, vec![ACTIVATION], 0..3));
    let batch = Batch::new(vec![sign_request(&chain.epochs, false)]);
    assert!(batch.check_form(&chain.epochs.get_latest().members).is_err());
}

#[test]
fn row_guard_needs_a_salt_under_rules_2_and_is_then_in_both_lanes() {
    let mut chain = TestChain::with_rules(1, Digest::default()).unwrap();
    let mut signed = sign_request(&chain.epochs, false);
    let (key, operations) = (signed.request.key, signed.request.operations);
    let calls =
        [Call { operations, ..Call::default() }, Call::create_row_guard(KeyDigest([1; 16]))];
    signed.request = Request::from_calls(key, 9, Lane::Keys, Height(0), Salt::default(), calls);
    let mut batch = Batch::new(vec![signed]);
    let list_lanes = |batch: &Batch| {
        Vec::from_iter(batch.iterate_lanes(&batch.requests[0].request).map(|it| it.1))
    };
    assert_eq!(batch.check_form(&chain.epochs.get_latest().members), Ok(()));
    assert_eq!(list_lanes(&batch), [Lane::Keys]);
    chain.seal_change(chain.approve_change(Authority::Quorum, vec![ACTIVATION], 0..3));
    let members = &chain.epochs.get_latest().members;
    assert_eq!(batch.check_form(members), Err(BatchError::UnsaltedRowGuard));
    batch.add_salt();
    assert_eq!(batch.check_form(members), Ok(()));
    assert_eq!(list_lanes(&batch), [Lane::Keys, Lane::Rows]);
}

#[test]
fn rules_2_needs_circuit_2_and_an_unknown_version_is_named() {
    let error = RulesError::Circuit(2);
    assert_eq!(TestChain::with_rules(2, CIRCUIT_1_PARAMETERS).err(), Some(error.into()));
    for version in [0, limits::RULES_VERSION + 1, limits::TEST_RULES_VERSION] {
        let expected = RulesError::UnknownVersion(version).into();
        assert_eq!(TestChain::with_rules(version, Digest::default()).err(), Some(expected));
    }
    let mut chain = TestChain::with_rules(1, CIRCUIT_1_PARAMETERS).unwrap();
    assert_eq!(chain.check_by_quorum(vec![ACTIVATION]), Err(ChangeError::RulesCircuit(error)));
    assert_eq!(chain.check_by_quorum(vec![ACTIVATION, Action::SwitchCircuit]), Ok(()));

    let version = limits::RULES_VERSION + 1;
    let actions = vec![Action::SetRulesVersion { version }];
    chain.seal_change(chain.approve_change(Authority::Quorum, actions, 0..3));
    let signed = sign_request(&chain.epochs, false);
    assert_eq!(
        find_error(&chain.epochs, &signed),
        Some(RulesError::UnknownVersion(version).into())
    );
}

#[test]
fn request_with_a_key_is_valid_only_on_its_own_timeline() {
    let chain = TestChain::with_rules(2, Digest::default()).unwrap();
    let timelines =
        [chain.create_reader(), chain.restart_from_genesis(1), chain.restart_from_genesis(2)];
    for (signer_index, signer_epochs) in timelines.iter().enumerate() {
        let [keyless, keyed] = [false, true].map(|has_key| sign_request(signer_epochs, has_key));
        for (index, epochs) in timelines.iter().enumerate() {
            let expected = (index != signer_index).then_some(RequestError::WrongTimeline);
            assert_eq!(find_error(epochs, &keyed), expected);
            assert_eq!(find_error(epochs, &keyless), None);
        }
        assert!(signer_epochs.verify_past_request(keyed).is_ok());
    }
    assert!(timelines[1].verify_past_request(sign_request(&timelines[0], true)).is_ok());
}

#[test]
#[ignore = "known failure: voters accept the request, so a faulty validator can have it ordered"]
fn request_of_a_member_that_is_absent_from_a_restart_is_invalid() {
    let chain = TestChain::with_rules(limits::RULES_VERSION, Digest::default()).unwrap();
    let retired_accounts = AccountRange { start: AccountId(0), end: AccountId(0) };
    let restarted = chain.restart_with_actions(&[
        Action::BindSignatures { proposed_at_ms: 1 },
        Action::KeepMembership { seals: Vec::new(), validators: None },
        Action::DiscardHeights { retired_accounts },
    ]);
    let (absent, members) = (MemberIndex(3), &restarted.get_latest().members);
    assert_eq!(members.check_key_is_confirmed(absent), Err(RequestError::UnconfirmedKey(absent)));
    let key = RequestKey { member: absent, id: RequestId::default() };
    let request = Request::new(key, 0, vec![Operation::OpenAccount]);
    let signed = request.sign(restarted.genesis_root(), &derive_key("transfer", 3));
    assert!(find_error(&restarted, &signed).is_some());
}

#[test]
fn restart_under_rules_1_invalidates_no_request() {
    let chain = TestChain::with_rules(1, Digest::default()).unwrap();
    let restarted = chain.restart_from_genesis(1);
    assert_eq!(find_error(&restarted, &sign_request(&chain.epochs, true)), None);
    assert!(sign_request(&restarted, true).request.fields.is_empty());
}

#[test]
fn request_with_a_key_from_before_a_restart_is_invalid_on_circuit_1() {
    let chain = TestChain::with_rules(1, CIRCUIT_1_PARAMETERS).unwrap();
    let signed = sign_request(&chain.create_reader(), true);
    let retired_accounts = AccountRange { start: AccountId(0), end: AccountId(0) };
    let restarted = chain.restart_with_actions(&[
        Action::BindSignatures { proposed_at_ms: 1 },
        Action::DiscardHeights { retired_accounts },
    ]);
    assert_eq!(find_error(&restarted, &signed), Some(RequestError::WrongTimeline));
    let renewed = sign_request(&restarted, true);
    assert_eq!(find_error(&restarted, &renewed), None);
    assert!(restarted.verify_past_request(renewed).is_ok());
}
