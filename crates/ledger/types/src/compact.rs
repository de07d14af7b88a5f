//! The compact encoding of requests: about 11 bytes per transfer, against 26 in Borsh. An operation's
//! tag has room for its outcome, which the history uses.

use std::io;

use borsh::BorshDeserialize;
use integer_encoding::VarInt;

use crate::batch::SEAL_MARKER;
use crate::limits::MAX_BATCH_OPERATIONS;
use crate::{
    AccountId, Amount, Batch, EXTENSION_MARKER, MemberIndex, Operation, Outcome, Request,
    RequestKey, SignedRequest, Transfer, append_encoding,
};

/// Flags in an operation's tag. Its other bits hold the code of the outcome.
const LINKED: u8 = 8;
const OPEN_ACCOUNT: u8 = 16;

/// Appends `batch` to `output`. An operation beyond the end of `outcomes` gets `Outcome::Applied`.
pub fn encode_batch(output: &mut Vec<u8>, batch: &Batch, timestamp_ms: u64, outcomes: &[Outcome]) {
    let mut outcomes = outcomes.iter().copied();
    if let Some(seal) = &batch.seal {
        put_varint(output, SEAL_MARKER);
        append_encoding(output, seal);
    }
    put_varint(output, batch.requests.len());
    for SignedRequest { request, signature } in &batch.requests {
        append_encoding(output, &(request.key.id, signature));
        let marker = if request.extension.is_some() { EXTENSION_MARKER } else { 0 };
        put_varint(output, request.key.member.0 | marker);
        put_varint(output, request.expiry_ms.wrapping_sub(timestamp_ms));
        put_varint(output, request.operations.len());
        let mut reference = 0;
        for operation in &request.operations {
            encode_operation(
                output,
                operation,
                outcomes.next().unwrap_or(Outcome::Applied),
                &mut reference,
            );
        }
        request.extension.iter().for_each(|extension| append_encoding(output, extension));
    }
}

/// Takes a batch and its outcomes from the start of `input`.
pub fn decode_batch(input: &mut &[u8], timestamp_ms: u64) -> Option<(Batch, Vec<Outcome>)> {
    let prefix: u32 = take_varint(input)?;
    let seal = take_optional(input, prefix == SEAL_MARKER).ok()?;
    let request_count = if seal.is_some() { take_varint(input)? } else { prefix };
    let (mut requests, mut outcomes) = (Vec::new(), Vec::new());
    for _ in 0..request_count {
        let (id, signature) = BorshDeserialize::deserialize(input).ok()?;
        let member: u16 = take_varint(input)?;
        let key = RequestKey { member: MemberIndex(member & !EXTENSION_MARKER), id };
        let expiry_ms = timestamp_ms.wrapping_add(take_varint(input)?);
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
        let extension = take_optional(input, member & EXTENSION_MARKER != 0).ok()?;
        let request = Request { key, expiry_ms, operations, extension };
        requests.push(SignedRequest { request, signature });
    }
    Some((Batch { requests, seal }, outcomes))
}

/// Appends `value` in LEB128, after zigzag encoding if it is signed.
fn put_varint(output: &mut Vec<u8>, value: impl VarInt) {
    let mut buffer = [0; 10];
    let length = value.encode_var(&mut buffer);
    output.extend_from_slice(&buffer[..length]);
}

pub fn take_varint<T: VarInt>(input: &mut &[u8]) -> Option<T> {
    let (value, length) = T::decode_var(input)?;
    *input = &input[length..];
    Some(value)
}

pub fn take_optional<T: BorshDeserialize>(
    input: &mut &[u8],
    is_present: bool,
) -> io::Result<Option<T>> {
    is_present.then(|| T::deserialize(input)).transpose()
}

/// References are often consecutive, so each is stored as its difference from `reference`, the
/// previous one of the request.
fn encode_operation(
    output: &mut Vec<u8>,
    operation: &Operation,
    outcome: Outcome,
    reference: &mut u64,
) {
    let (code, opened_account) = match outcome {
        Outcome::Applied => (0, None),
        Outcome::Invalid => (1, None),
        Outcome::UnknownAccount => (2, None),
        Outcome::NotOwner => (3, None),
        Outcome::InsufficientFunds => (4, None),
        Outcome::LinkedFailed => (5, None),
        Outcome::QuotaExceeded => (6, None),
        Outcome::Opened(account) => (7, Some(account)),
    };
    let flags = match operation {
        Operation::Transfer(Transfer { linked: false, .. }) => 0,
        Operation::Transfer(_) => LINKED,
        Operation::OpenAccount => OPEN_ACCOUNT,
    };
    output.push(flags | code);
    if let Some(account) = opened_account {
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
    let outcome = match tag & !(LINKED | OPEN_ACCOUNT) {
        0 => Outcome::Applied,
        1 => Outcome::Invalid,
        2 => Outcome::UnknownAccount,
        3 => Outcome::NotOwner,
        4 => Outcome::InsufficientFunds,
        5 => Outcome::LinkedFailed,
        6 => Outcome::QuotaExceeded,
        7 => Outcome::Opened(AccountId(take_varint(input)?)),
        _ => return None,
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
