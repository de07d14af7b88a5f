//! The checks that libFuzzer runs on each input. A check reports a fault by panicking.
//!
//! `CONTRIBUTING.md` gives the commands.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_fuzz::{check_decoder, run_with_heap_limit};
use silverbrook_recursion2::{BRIDGED_KEY_SET, KeySet};
use silverbrook_runs::{ControlTotals, PaymentFile};
use silverbrook_selector::{Circuit, RangeProof};
use silverbrook_types::compact::ExtensionFormat;
use silverbrook_types::*;

pub const CIRCUITS: [Circuit; 2] = [Circuit::V1, Circuit::V2];

/// A [`BatchStatement`], and the circuit under which to verify it. The proof follows its encoding.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BatchClaim {
    pub circuit_index: u8,
    pub transition: Transition,
    pub member_count: u16,
    pub quota_changes: Vec<QuotaChange>,
    pub operations: Vec<(MemberIndex, RowOperation)>,
    pub outcomes: Vec<RowOutcome>,
}

/// Passes `input` to every decoder, and returns whether one accepts it.
pub fn check_decoders(input: &[u8]) -> bool {
    let decoders: &[fn(&[u8]) -> bool] = &[
        // From peers and clients.
        decode_canonical::<(Epoch, silverbrook_replica::Message)>,
        decode_canonical::<silverbrook_aggregation::Message>,
        decode_canonical::<silverbrook_health::Message>,
        decode_canonical::<silverbrook_storage::SnapshotChunk>,
        decode_canonical::<ChainBatch>,
        decode_canonical::<SignedProof>,
        decode_canonical::<SignedRequest>,
        decode_canonical::<ApprovedChange>,
        decode_canonical::<EpochPage>,
        decode_canonical::<LanePage<KeyedRequest>>,
        decode_canonical::<LanePage<FeedTransfer>>,
        decode_canonical::<LaneTable>,
        decode_canonical::<Signed<AbsenceStatement>>,
        decode_canonical::<FinalizedBatch>,
        decode_canonical::<HistoryEntry>,
        decode_canonical::<GrantTable>,
        decode_canonical::<GrantFilter>,
        decode_canonical::<GrantProof>,
        decode_compact_batch,
        // From files.
        decode_canonical::<GenesisDescriptor>,
        decode_versioned::<Record>,
        decode_versioned::<AddressBook>,
        |input| run_with_heap_limit(input, SealChain::decode_all).is_ok(),
        |input| run_with_heap_limit(input, decode_accounts_file).is_ok(),
        |input| run_with_heap_limit(input, silverbrook_audit::Bundle::decode).is_ok(),
        |input| run_with_heap_limit(input, silverbrook_audit::decode_path).is_ok(),
        |input| run_with_heap_limit(input, silverbrook_client::ProofFile::decode).is_ok(),
    ];
    decoders.iter().filter(|decode| decode(input)).count() > 0
}

/// Asserts that a payment file that is valid without its total has the same rows with it.
pub fn check_csv(input: &[u8]) -> bool {
    let parse_file = |amount| {
        run_with_heap_limit(input, |input| {
            PaymentFile::parse(input, ControlTotals { amount, row_count: None })
        })
    };
    let Ok(file) = parse_file(None) else { return parse_file(Some(1)).is_ok() };
    let confirmed = parse_file(Some(file.sum_amounts())).expect("the total is the file's own");
    let [actual, expected] =
        [&confirmed, &file].map(|file| file.rows().iter().map(|row| row.format_cells()));
    assert!(actual.eq(expected), "the total changed the rows");
    true
}

pub fn verify_batch_proof(mut input: &[u8]) -> bool {
    let Ok(claim) = BatchClaim::deserialize(&mut input) else { return false };
    // The batch digest binds the references, and the proof does not.
    let has_reference = |(_, operation): &(_, _)| match *operation {
        RowOperation::Transfer(transfer) => transfer.reference != 0,
        RowOperation::OpenAccount => false,
    };
    if claim.operations.iter().any(has_reference) {
        return false;
    }
    let operations = claim.operations.into_iter();
    let operations: Vec<_> =
        operations.map(|(member, operation)| MemberOperation { member, operation }).collect();
    let statement = BatchStatement {
        salt: None,
        transition: claim.transition,
        member_count: claim.member_count.into(),
        quota_changes: &claim.quota_changes,
        operations: &operations,
        outcomes: &claim.outcomes,
    };
    match CIRCUITS.get(usize::from(claim.circuit_index)) {
        // The statement of circuit 1 has no member count.
        Some(Circuit::V1) if claim.member_count != 0 => false,
        Some(circuit) => circuit.verify_batch(&statement, input).is_ok(),
        None => false,
    }
}

/// The first byte of `input` selects the key set: circuit 1, circuit 2, or circuit 2 with the bridge.
pub fn verify_range_proof(input: &[u8]) -> bool {
    let key_sets: [&KeySet; 3] =
        [&silverbrook_recursion::KEY_SET, &silverbrook_recursion2::KEY_SET, &BRIDGED_KEY_SET];
    let Some((index, proof)) = check_decoder::<(u8, RangeProof)>(input) else { return false };
    key_sets.get(usize::from(index)).is_some_and(|key_set| key_set.verify_range(&proof).is_ok())
}

pub fn list_compact_encodings(batch: &Batch, outcomes: &[RowOutcome]) -> [Vec<u8>; 2] {
    [ExtensionFormat::Borsh, ExtensionFormat::Compact].map(|format| {
        let mut encoding = Vec::new();
        compact::encode_batch(&mut encoding, batch, 0, outcomes, format);
        encoding
    })
}

fn decode_canonical<T: BorshSerialize + BorshDeserialize>(input: &[u8]) -> bool {
    check_decoder::<T>(input).is_some()
}

/// A stored value may have an older encoding too, so only the encoding that it gets now is canonical.
fn decode_versioned<T: BorshSerialize + BorshDeserialize>(input: &[u8]) -> bool {
    let Ok(value) = run_with_heap_limit(input, borsh::from_slice::<T>) else { return false };
    assert!(decode_canonical::<T>(&encode(&value)), "a decoded value cannot be stored again");
    true
}

fn decode_compact_batch(input: &[u8]) -> bool {
    let decode_batch = |mut bytes: &[u8]| compact::decode_batch(&mut bytes, 0);
    let Some(decoded) = run_with_heap_limit(input, decode_batch) else { return false };
    let encodings = list_compact_encodings(&decoded.0, &decoded.1);
    for encoding in &encodings {
        assert_eq!(decode_batch(encoding).as_ref(), Some(&decoded));
    }
    encodings.iter().any(|encoding| encoding == input)
}
