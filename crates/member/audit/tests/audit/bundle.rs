//! Audits real bundles of a ledger with 400 members.

use std::sync::LazyLock;

use silverbrook_audit::{AuditError, AuditReport, Bundle, MAX_BUNDLE_BYTES, verify_bundle};
use silverbrook_circuit::verify_transition;
use silverbrook_fuzz::fuzz_verifier;
use silverbrook_recursion::testing::TestLedger;
use silverbrook_recursion::{Checkpoint, Child, GenesisProgress, KEY_SET, RangeProof};
use silverbrook_state::State;
use silverbrook_types::{
    Digest, FinalityCertificate, FormatError, GenesisDescriptor, GenesisRoot, Height, StateRoot,
    VerificationError,
};

const MEMBER_COUNT: u16 = 400;
const QUORUM: u16 = 267;

struct Fixture {
    genesis_root: GenesisRoot,
    /// At height 2.
    ledger: TestLedger,
    genesis_proof: RangeProof,
    aggregate: RangeProof,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(50, MEMBER_COUNT);
    let genesis_proof = ledger.prove_genesis();
    let [first, second] = [0; 2].map(|class_index| ledger.prove_next_batch(class_index));
    let aggregate = KEY_SET
        .aggregate(&[Child::Range(&genesis_proof), first.as_child(), second.as_child()])
        .unwrap();
    Fixture { genesis_root: ledger.descriptor.compute_root(), ledger, genesis_proof, aggregate }
});

fn certify(height: u64, state_root: StateRoot, signer_count: u16) -> Option<FinalityCertificate> {
    Some(FIXTURE.ledger.certify(Height(height), state_root, signer_count))
}

fn create_bundle() -> Bundle {
    Bundle {
        seals: Default::default(),
        descriptor: FIXTURE.ledger.descriptor.clone(),
        aggregate: FIXTURE.aggregate.clone(),
        certificate: certify(2, FIXTURE.ledger.state.root(), QUORUM),
    }
}

fn audit_changed(change: impl FnOnce(&mut Bundle)) -> Result<AuditReport, AuditError> {
    let mut bundle = create_bundle();
    change(&mut bundle);
    verify_bundle(FIXTURE.genesis_root, &bundle.encode())
}

/// Audits against the root of the changed descriptor, as if the ledger's founders had lied.
fn audit_other_genesis(change: impl FnOnce(&mut GenesisDescriptor)) -> AuditError {
    let mut bundle = create_bundle();
    change(&mut bundle.descriptor);
    let genesis_root = bundle.descriptor.compute_root();
    bundle.aggregate.statement.genesis_root = genesis_root;
    bundle.aggregate.statement.start = Checkpoint::create_origin(&bundle.descriptor);
    bundle.verify(genesis_root).unwrap_err()
}

#[test]
fn valid_bundle_reports_the_certified_state() {
    let bundle = create_bundle();
    let expected = AuditReport {
        height: Height(2),
        timestamp_ms: 200,
        state_root: FIXTURE.ledger.state.root(),
        total_supply: FIXTURE.ledger.descriptor.total_supply,
        header_digest: bundle.certificate.as_ref().unwrap().statement.compute_digest(),
        genesis_state_root: FIXTURE.ledger.descriptor.state_root,
        history: None,
    };
    assert_eq!(verify_bundle(FIXTURE.genesis_root, &bundle.encode()), Ok(expected));
}

#[test]
fn only_height_zero_needs_no_certificate() {
    let report = audit_changed(|bundle| {
        (bundle.aggregate, bundle.certificate) = (FIXTURE.genesis_proof.clone(), None)
    })
    .unwrap();
    assert_eq!(
        (report.height, report.state_root),
        (Height(0), FIXTURE.ledger.descriptor.state_root)
    );
    assert_eq!(
        audit_changed(|bundle| bundle.certificate = None),
        Err(AuditError::MissingCertificate(Height(2)))
    );
}

#[test]
fn minted_credit_is_refused_although_every_validator_signed() {
    let mut accounts = FIXTURE.ledger.state.accounts().to_vec();
    accounts[7].balance.0 += 1;
    let minted_root = State::new(accounts, FIXTURE.ledger.descriptor.get_quotas()).unwrap().root();
    let certificate = certify(2, minted_root, MEMBER_COUNT);

    let result = audit_changed(|bundle| bundle.certificate = certificate.clone());
    assert!(matches!(result, Err(AuditError::CertifiedRoot { .. })), "{result:?}");
    let result = audit_changed(|bundle| {
        bundle.certificate = certificate;
        bundle.aggregate.statement.end = Checkpoint::State { height: Height(2), root: minted_root };
    });
    assert!(matches!(result, Err(AuditError::Proof(_))), "{result:?}");
}

#[test]
fn certificate_needs_a_quorum_for_the_proved_height() {
    let root = FIXTURE.ledger.state.root();
    let too_few = VerificationError::TooFewSigners { actual: 266, expected: 267 };
    assert_eq!(
        audit_changed(|bundle| bundle.certificate = certify(2, root, QUORUM - 1)),
        Err(too_few.into())
    );
    assert_eq!(
        audit_changed(|bundle| bundle.certificate = certify(3, root, QUORUM)),
        Err(AuditError::CertifiedHeight { certified: Height(3), proved: Height(2) })
    );
    let result =
        audit_changed(|bundle| bundle.certificate.as_mut().unwrap().statement.timestamp_ms += 1);
    assert!(matches!(result, Err(AuditError::Certificate(VerificationError::Signature(_)))));
}

#[test]
fn aggregate_must_cover_this_ledger_from_its_origin() {
    let result = verify_bundle(GenesisRoot([1; 32]), &create_bundle().encode());
    assert!(matches!(result, Err(AuditError::GenesisRoot { .. })));
    let result =
        audit_changed(|bundle| bundle.aggregate.statement.genesis_root = GenesisRoot([1; 32]));
    assert!(matches!(result, Err(AuditError::OtherLedger { .. })));

    let Checkpoint::Genesis(origin) = FIXTURE.aggregate.statement.start else { unreachable!() };
    let later_progress = Checkpoint::Genesis(GenesisProgress { next_account: 8192, ..origin });
    for start in [FIXTURE.genesis_proof.statement.end, later_progress] {
        assert_eq!(
            audit_changed(|bundle| bundle.aggregate.statement.start = start),
            Err(AuditError::Start(start))
        );
    }
    assert_eq!(
        audit_changed(|bundle| bundle.aggregate.statement.end = later_progress),
        Err(AuditError::IncompleteGenesis)
    );
}

#[test]
fn false_genesis_descriptor_is_refused() {
    let error = audit_other_genesis(|descriptor| descriptor.total_supply.0 -= 1);
    assert!(matches!(error, AuditError::Proof(_)), "{error}");
    let error = audit_other_genesis(|descriptor| descriptor.total_supply.0 = 1 << 63);
    assert!(matches!(error, AuditError::Descriptor(_)), "{error}");
    let error =
        audit_other_genesis(|descriptor| descriptor.state_root = FIXTURE.ledger.state.root());
    assert!(matches!(error, AuditError::GenesisStateRoot { .. }), "{error}");
    let error = audit_other_genesis(|descriptor| descriptor.account_root = Digest([0xff; 32]));
    assert!(matches!(error, AuditError::GenesisState(_)), "{error}");
    let error = audit_other_genesis(|descriptor| descriptor.proof_parameters = Digest::default());
    assert!(matches!(error, AuditError::ProofParameters { .. }), "{error}");
}

#[test]
fn malformed_bytes_are_refused() {
    let bytes = create_bundle().encode();
    let audit = |bytes: &[u8]| verify_bundle(FIXTURE.genesis_root, bytes).unwrap_err();
    assert_eq!(audit(&vec![0; MAX_BUNDLE_BYTES + 1]), AuditError::Size(MAX_BUNDLE_BYTES + 1));
    assert!(matches!(audit(&[]), AuditError::Format(FormatError::Magic(_))));
    assert_eq!(
        audit(&[&bytes[..8], &[2, 0], &bytes[10..]].concat()),
        FormatError::Version(2).into()
    );
    assert!(matches!(
        audit(&[&bytes[..], &[0]].concat()),
        AuditError::Format(FormatError::TrailingBytes(_))
    ));
    for length in (8..bytes.len()).step_by(9973) {
        assert!(
            matches!(audit(&bytes[..length]), AuditError::Format(FormatError::Truncated(_))),
            "length {length}"
        );
    }
}

#[test]
fn any_flipped_bit_is_refused() {
    let mut bytes = create_bundle().encode();
    // Every byte of the header, the statement and the certificate, and a sample of the rest.
    let statement_start = 10 + silverbrook_types::encode(&FIXTURE.ledger.descriptor).len();
    let dense = (0..200)
        .chain(statement_start..statement_start + 200)
        .chain(bytes.len() - 330..bytes.len());
    for index in dense.chain((0..bytes.len()).step_by(997)) {
        bytes[index] ^= 1 << (index % 8);
        assert!(verify_bundle(FIXTURE.genesis_root, &bytes).is_err(), "byte {index}");
        bytes[index] ^= 1 << (index % 8);
    }
}

#[test]
fn fuzzed_bundle_is_refused() {
    let sample = create_bundle().encode();
    fuzz_verifier(&sample, 200, |bytes| verify_bundle(FIXTURE.genesis_root, bytes).is_ok());
}

#[test]
fn fuzzed_range_proof_is_refused() {
    fuzz_on_one_thread(&silverbrook_types::encode(&FIXTURE.aggregate), |bytes| {
        borsh::from_slice(bytes).is_ok_and(|proof| KEY_SET.verify_range(&proof).is_ok())
    });
}

#[test]
fn fuzzed_batch_proof_is_refused() {
    let batch = TestLedger::new(50, 1).prove_next_batch(0);
    fuzz_on_one_thread(&batch.proof, |proof| {
        verify_transition(&batch.transition, &batch.operations_digest, proof).is_ok()
    });
}

/// The heap limit covers one thread, so the verifier must use no other.
fn fuzz_on_one_thread(sample: &[u8], verify: impl Fn(&[u8]) -> bool + Send) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(move || fuzz_verifier(sample, 500, verify));
}
