//! The compact encoding of a finalized batch: about 11 bytes per transfer, against 27 in Borsh.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use integer_encoding::VarInt;
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{
    AccountId, Amount, Batch, FinalityCertificate, FinalizedBatch, MemberIndex, Operation, Outcome,
    Request, RequestKey, SignedRequest, Transfer, encode,
};

/// Outcomes by their code in the low three bits of an operation's tag.
const OUTCOMES: [Outcome; 7] = [
    Outcome::Applied,
    Outcome::Invalid,
    Outcome::UnknownAccount,
    Outcome::NotOwner,
    Outcome::InsufficientFunds,
    Outcome::LinkedFailed,
    Outcome::QuotaExceeded,
];
/// The code of `Outcome::Opened`. The account id follows the tag.
const OPENED: u8 = 7;
const OUTCOME_MASK: u8 = 7;
const LINKED: u8 = 8;
const OPEN_ACCOUNT: u8 = 16;

/// Returns `None` unless `finalized` has one outcome per operation.
pub(crate) fn encode_batch(finalized: &FinalizedBatch) -> Option<Vec<u8>> {
    let mut output = encode(&finalized.certificate);
    let mut outcomes = finalized.outcomes.iter();
    put_varint(&mut output, finalized.batch.requests.len());
    for SignedRequest { request, signature } in &finalized.batch.requests {
        (request.key.id, signature).serialize(&mut output).ok()?;
        put_varint(&mut output, request.key.member.0);
        put_varint(&mut output, request.expiry_ms.wrapping_sub(finalized.header().timestamp_ms));
        put_varint(&mut output, request.operations.len());
        let mut reference = 0;
        for operation in &request.operations {
            encode_operation(&mut output, operation, *outcomes.next()?, &mut reference);
        }
    }
    outcomes.next().is_none().then_some(output)
}

pub(crate) fn decode_batch(mut input: &[u8]) -> Option<FinalizedBatch> {
    let input = &mut input;
    let certificate = FinalityCertificate::deserialize(input).ok()?;
    let request_count: usize = take_varint(input)?;
    let (mut requests, mut outcomes) = (Vec::new(), Vec::new());
    for _ in 0..request_count {
        let (id, signature) = BorshDeserialize::deserialize(input).ok()?;
        let key = RequestKey { member: MemberIndex(take_varint(input)?), id };
        let expiry_ms = certificate.statement.timestamp_ms.wrapping_add(take_varint(input)?);
        let operation_count: usize = take_varint(input)?;
        // An operation can take 1 byte here and takes 40 in memory, and `input` may be a peer's.
        if operation_count > MAX_BATCH_OPERATIONS - outcomes.len() {
            return None;
        }
        let mut operations = Vec::with_capacity(operation_count);
        let mut reference = 0;
        for _ in 0..operation_count {
            let (operation, outcome) = decode_operation(input, &mut reference)?;
            operations.push(operation);
            outcomes.push(outcome);
        }
        requests.push(SignedRequest { request: Request { key, expiry_ms, operations }, signature });
    }
    let batch = Arc::new(Batch { requests });
    input.is_empty().then_some(FinalizedBatch { certificate, batch, outcomes })
}

pub(crate) fn decode_certificate(mut input: &[u8]) -> Option<FinalityCertificate> {
    FinalityCertificate::deserialize(&mut input).ok()
}

/// Appends `value` in LEB128, after zigzag encoding if it is signed.
fn put_varint(output: &mut Vec<u8>, value: impl VarInt) {
    let mut buffer = [0; 10];
    let length = value.encode_var(&mut buffer);
    output.extend_from_slice(&buffer[..length]);
}

pub(crate) fn take_varint<T: VarInt>(input: &mut &[u8]) -> Option<T> {
    let (value, length) = T::decode_var(input)?;
    *input = &input[length..];
    Some(value)
}

/// References are often consecutive, so each is stored as its difference from `reference`, the
/// previous one of the request.
fn encode_operation(
    output: &mut Vec<u8>,
    operation: &Operation,
    outcome: Outcome,
    reference: &mut u64,
) {
    let code = OUTCOMES.iter().position(|&known| known == outcome);
    let flags = match operation {
        Operation::Transfer(Transfer { linked: false, .. }) => 0,
        Operation::Transfer(_) => LINKED,
        Operation::OpenAccount => OPEN_ACCOUNT,
    };
    output.push(flags | code.map_or(OPENED, |code| code as u8));
    if let Outcome::Opened(account) = outcome {
        put_varint(output, account.0);
    }
    if let Operation::Transfer(transfer) = operation {
        put_varint(output, transfer.from.0);
        put_varint(output, transfer.to.0);
        put_varint(output, transfer.amount.0);
        put_varint(output, transfer.reference.wrapping_sub(*reference) as i64);
        *reference = transfer.reference;
    }
}

fn decode_operation(input: &mut &[u8], reference: &mut u64) -> Option<(Operation, Outcome)> {
    let tag = *input.split_off_first()?;
    let outcome = match OUTCOMES.get(usize::from(tag & OUTCOME_MASK)) {
        Some(&outcome) => outcome,
        None => Outcome::Opened(AccountId(take_varint(input)?)),
    };
    if tag & OPEN_ACCOUNT != 0 {
        return Some((Operation::OpenAccount, outcome));
    }
    let (from, to) = (AccountId(take_varint(input)?), AccountId(take_varint(input)?));
    let amount = Amount(take_varint(input)?);
    *reference = reference.wrapping_add_signed(take_varint(input)?);
    let transfer = Transfer { from, to, amount, reference: *reference, linked: tag & LINKED != 0 };
    Some((Operation::Transfer(transfer), outcome))
}
