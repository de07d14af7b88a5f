//! The compact encoding of requests: about 11 bytes per transfer, against 26 in Borsh. An operation's
//! tag has room for its outcome, which the history uses.

use std::io;

use borsh::BorshDeserialize;
use integer_encoding::VarInt;

use crate::batch::{BATCH_FIELDS_MARKER, SEAL_MARKER};
use crate::limits::{MAX_BATCH_EXTENSION_BYTES, MAX_BATCH_OPERATIONS, MAX_REQUEST_CALLS};
use crate::{
    AccountId, Amount, Batch, CallHeader, EXTENSION_MARKER, FIELDS_MARKER, GrantId, GrantTerms,
    Height, MemberIndex, Operation, Request, RequestExtension, RequestKey, RowOutcome,
    SignedRequest, TaggedList, Transfer, append_encoding, deserialize_references,
};

/// An operation's tag holds the code of the outcome, a flag, and one of the kinds.
const OUTCOME_MASK: u8 = 7;
const LINKED: u8 = 8;
const TRANSFER: u8 = 0;
const OPEN_ACCOUNT: u8 = 16;
const DELEGATED_TRANSFER: u8 = 32;
const CREATE_GRANT: u8 = 48;
const END_GRANT: u8 = 64;
const RENEW_GRANT: u8 = 80;
/// Set in the member index, instead of `EXTENSION_MARKER`, if the extension is compact too.
const COMPACT_EXTENSION_MARKER: u32 = 1 << 16;
const BORSH_EXTENSION_MARKER: u32 = EXTENSION_MARKER as u32;
/// Flags in a call's tag. Its higher bits hold the operation count.
const HAS_KEY: u32 = 1;
const HAS_ANNOTATION: u32 = 2;
const CALL_FLAG_BITS: u32 = 2;
/// No valid batch has more, because a call counts for at least 7 bytes of extension.
const MAX_BATCH_CALLS: usize = MAX_BATCH_EXTENSION_BYTES / 7;

/// How a batch's request extensions are written. The decoder accepts both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtensionFormat {
    /// As in format 2: 7 bytes for a call without a key.
    Borsh,
    /// 1 byte for such a call.
    Compact,
}

/// Appends `batch` to `output`. An operation beyond the end of `outcomes` gets `RowOutcome::Applied`.
pub fn encode_batch(
    output: &mut Vec<u8>,
    batch: &Batch,
    timestamp_ms: u64,
    outcomes: &[RowOutcome],
    format: ExtensionFormat,
) {
    let mut outcomes = outcomes.iter().copied();
    if let Some(seal) = &batch.seal {
        put_varint(output, SEAL_MARKER);
        append_encoding(output, seal);
    }
    put_varint(output, batch.encode_request_count());
    for SignedRequest { request, signature } in &batch.requests {
        append_encoding(output, &(request.key.id, signature));
        let marker = match (&request.extension, format) {
            (None, _) => 0,
            (Some(_), ExtensionFormat::Borsh) => BORSH_EXTENSION_MARKER,
            (Some(_), ExtensionFormat::Compact) => COMPACT_EXTENSION_MARKER,
        };
        put_varint(output, u32::from(request.key.member.0 | request.get_fields_marker()) | marker);
        put_varint(output, request.expiry_ms.wrapping_sub(timestamp_ms));
        put_varint(output, request.operations.len());
        let mut reference = 0;
        for operation in &request.operations {
            encode_operation(
                output,
                operation,
                outcomes.next().unwrap_or(RowOutcome::Applied),
                &mut reference,
            );
        }
        request.extension.iter().for_each(|extension| match format {
            ExtensionFormat::Borsh => append_encoding(output, extension),
            ExtensionFormat::Compact => encode_extension(output, extension),
        });
        append_encoding(output, &request.fields);
    }
    append_encoding(output, &batch.fields);
}

/// Takes a batch and its outcomes from the start of `input`.
pub fn decode_batch(input: &mut &[u8], timestamp_ms: u64) -> Option<(Batch, Vec<RowOutcome>)> {
    let prefix: u32 = take_varint(input)?;
    let seal = take_optional(input, prefix == SEAL_MARKER).ok()?;
    let request_count = if seal.is_some() { take_varint(input)? } else { prefix };
    let (mut requests, mut outcomes) = (Vec::new(), Vec::new());
    let mut remaining_call_count = MAX_BATCH_CALLS;
    for _ in 0..request_count & !BATCH_FIELDS_MARKER {
        let (id, signature) = BorshDeserialize::deserialize(input).ok()?;
        let member: u32 = take_varint(input)?;
        let fields_marker = member as u16 & FIELDS_MARKER;
        let member = member - u32::from(fields_marker);
        let key = RequestKey { member: MemberIndex(member as u16 & !EXTENSION_MARKER), id };
        let expiry_ms = timestamp_ms.wrapping_add(take_varint(input)?);
        let operation_count: usize = take_varint(input)?;
        // An operation can take 1 byte here and takes 56 in memory, and `input` may be a peer's.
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
        let extension = match member - u32::from(key.member.0) {
            0 => None,
            BORSH_EXTENSION_MARKER => Some(Box::deserialize(input).ok()?),
            COMPACT_EXTENSION_MARKER => {
                Some(Box::new(decode_extension(input, &mut remaining_call_count)?))
            }
            _ => return None,
        };
        let fields = TaggedList::read_if_marked(input, fields_marker != 0).ok()?;
        let request = Request { key, expiry_ms, operations, extension, fields };
        requests.push(SignedRequest { request, signature });
    }
    let fields =
        TaggedList::read_if_marked(input, request_count & BATCH_FIELDS_MARKER != 0).ok()?;
    Some((Batch { requests, seal, fields }, outcomes))
}

/// Appends `value` in LEB128, after zigzag encoding if it is signed.
fn put_varint(output: &mut Vec<u8>, value: impl VarInt) {
    let mut buffer = [0; 10];
    let length = value.encode_var(&mut buffer);
    // A copy of constant length needs no call.
    let end = output.len() + length;
    output.extend_from_slice(&buffer);
    output.truncate(end);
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

fn encode_extension(output: &mut Vec<u8>, extension: &RequestExtension) {
    let RequestExtension { lane, checked_height, salt, calls, references } = extension;
    append_encoding(output, &(lane, salt));
    put_varint(output, checked_height.0);
    put_varint(output, calls.len() << 1 | usize::from(!references.is_empty()));
    for CallHeader { operation_count, key, annotation } in calls {
        let annotation = (!annotation.is_empty()).then_some(annotation);
        let flags = key.map_or(0, |_| HAS_KEY) | annotation.map_or(0, |_| HAS_ANNOTATION);
        put_varint(output, u32::from(*operation_count) << CALL_FLAG_BITS | flags);
        key.iter().for_each(|key| append_encoding(output, key));
        annotation.iter().for_each(|annotation| append_encoding(output, annotation));
    }
    if !references.is_empty() {
        append_encoding(output, references);
    }
}

/// A call can take 1 byte here and takes 48 in memory, so it counts against `remaining_call_count`.
fn decode_extension(
    input: &mut &[u8],
    remaining_call_count: &mut usize,
) -> Option<RequestExtension> {
    let (lane, salt) = BorshDeserialize::deserialize(input).ok()?;
    let checked_height = Height(take_varint(input)?);
    let prefix: usize = take_varint(input)?;
    let call_count = Some(prefix >> 1).filter(|&count| count <= MAX_REQUEST_CALLS)?;
    *remaining_call_count = remaining_call_count.checked_sub(call_count)?;
    let mut calls = Vec::with_capacity(call_count);
    for _ in 0..call_count {
        let tag: u32 = take_varint(input)?;
        calls.push(CallHeader {
            operation_count: (tag >> CALL_FLAG_BITS).try_into().ok()?,
            key: take_optional(input, tag & HAS_KEY != 0).ok()?,
            annotation: take_optional(input, tag & HAS_ANNOTATION != 0).ok()?.unwrap_or_default(),
        });
    }
    let references =
        if prefix & 1 == 0 { Vec::new() } else { deserialize_references(input).ok()? };
    Some(RequestExtension { lane, checked_height, salt, calls, references })
}

/// References are often consecutive, so each is stored as its difference from `reference`, the
/// previous one of the request.
fn encode_operation(
    output: &mut Vec<u8>,
    operation: &Operation,
    outcome: RowOutcome,
    reference: &mut u64,
) {
    let (code, opened_account) = match outcome {
        RowOutcome::Applied => (0, None),
        RowOutcome::Invalid => (1, None),
        RowOutcome::UnknownAccount => (2, None),
        RowOutcome::NotOwner => (3, None),
        RowOutcome::InsufficientFunds => (4, None),
        RowOutcome::LinkedFailed => (5, None),
        RowOutcome::QuotaExceeded => (6, None),
        RowOutcome::Opened(account) => (7, Some(account)),
    };
    let kind = match operation {
        Operation::Transfer(_) => TRANSFER,
        Operation::OpenAccount => OPEN_ACCOUNT,
        Operation::DelegatedTransfer { .. } => DELEGATED_TRANSFER,
        Operation::CreateGrant { .. } => CREATE_GRANT,
        Operation::EndGrant(_) => END_GRANT,
        Operation::RenewGrant { .. } => RENEW_GRANT,
    };
    output.push(kind | if operation.is_linked() { LINKED } else { 0 } | code);
    if let Some(account) = opened_account {
        put_varint(output, account.0);
    }
    match operation {
        Operation::Transfer(transfer) => encode_transfer(output, transfer, reference),
        Operation::OpenAccount => {}
        Operation::DelegatedTransfer { transfer, grant_id } => {
            encode_transfer(output, transfer, reference);
            append_encoding(output, grant_id);
        }
        Operation::CreateGrant { terms, reference } => append_encoding(output, &(terms, reference)),
        Operation::EndGrant(grant_id) => append_encoding(output, grant_id),
        Operation::RenewGrant { grant_id, terms, reference } => {
            append_encoding(output, &(grant_id, terms, reference))
        }
    }
}

#[inline]
fn encode_transfer(output: &mut Vec<u8>, transfer: &Transfer, reference: &mut u64) {
    put_varint(output, transfer.from.0);
    put_varint(output, transfer.to.0);
    put_varint(output, transfer.amount.0);
    put_varint(output, transfer.reference.wrapping_sub(*reference) as i64);
    *reference = transfer.reference;
}

fn decode_operation(input: &mut &[u8], reference: &mut u64) -> Option<(Operation, RowOutcome)> {
    let tag = *input.split_off_first()?;
    let outcome = match tag & OUTCOME_MASK {
        0 => RowOutcome::Applied,
        1 => RowOutcome::Invalid,
        2 => RowOutcome::UnknownAccount,
        3 => RowOutcome::NotOwner,
        4 => RowOutcome::InsufficientFunds,
        5 => RowOutcome::LinkedFailed,
        6 => RowOutcome::QuotaExceeded,
        7 => RowOutcome::Opened(AccountId(take_varint(input)?)),
        _ => return None,
    };
    let linked = tag & LINKED != 0;
    let operation = match tag & !(LINKED | OUTCOME_MASK) {
        TRANSFER => Operation::Transfer(decode_transfer(input, linked, reference)?),
        OPEN_ACCOUNT => Operation::OpenAccount,
        DELEGATED_TRANSFER => Operation::DelegatedTransfer {
            transfer: decode_transfer(input, linked, reference)?,
            grant_id: GrantId::deserialize(input).ok()?,
        },
        CREATE_GRANT => {
            let (terms, reference) = <(GrantTerms, u64)>::deserialize(input).ok()?;
            Operation::CreateGrant { terms, reference }
        }
        RENEW_GRANT => {
            let (grant_id, terms, reference) = BorshDeserialize::deserialize(input).ok()?;
            Operation::RenewGrant { grant_id, terms, reference }
        }
        END_GRANT => Operation::EndGrant(GrantId::deserialize(input).ok()?),
        _ => return None,
    };
    Some((operation, outcome))
}

#[inline]
fn decode_transfer(input: &mut &[u8], linked: bool, reference: &mut u64) -> Option<Transfer> {
    let (from, to) = (AccountId(take_varint(input)?), AccountId(take_varint(input)?));
    let amount = Amount(take_varint(input)?);
    *reference = reference.wrapping_add_signed(take_varint(input)?);
    Some(Transfer { from, to, amount, reference: *reference, linked })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, KeyDigest, Lane, RequestField, RequestId, Salt, TimelineId};

    fn create_batch(calls: Vec<Call>, request_count: usize) -> Batch {
        let key = RequestKey { member: MemberIndex(1023), id: RequestId([1; 16]) };
        let timeline =
            (calls.len() % 2 == 1).then_some(RequestField::Timeline(TimelineId([5; 16])));
        let request = Request {
            fields: timeline.into_iter().collect(),
            ..Request::from_calls(key, 9, Lane::Rows, Height(u64::MAX), Salt([2; 16]), calls)
        };
        Batch::new(vec![SignedRequest { request, signature: Default::default() }; request_count])
    }

    fn encode_as(batch: &Batch, format: ExtensionFormat) -> Vec<u8> {
        let mut output = Vec::new();
        encode_batch(&mut output, batch, 0, &[], format);
        output
    }

    #[test]
    fn extensions_round_trip_in_both_formats_and_no_prefix_decodes() {
        let create_call = |index: usize| {
            let mut call = Call {
                key: (index & 1 != 0).then_some(KeyDigest([3; 16])),
                operations: vec![Operation::OpenAccount; 10 * index],
                annotation: vec![4; index & 2],
                ..Call::default()
            };
            if index & 4 != 0 {
                call.push_transfer(Transfer::default(), "INV-1".parse().unwrap());
            }
            call
        };
        for call_count in 0..=8 {
            let batch = create_batch((0..call_count).map(create_call).collect(), 2);
            for format in [ExtensionFormat::Borsh, ExtensionFormat::Compact] {
                let bytes = encode_as(&batch, format);
                assert_eq!(decode_batch(&mut &bytes[..], 0).unwrap().0, batch);
                assert!((0..bytes.len()).all(|end| decode_batch(&mut &bytes[..end], 0).is_none()));
            }
        }
    }

    #[test]
    fn calls_over_the_request_or_batch_limit_do_not_decode() {
        let max_request_count = MAX_BATCH_CALLS / MAX_REQUEST_CALLS;
        for (call_count, request_count, is_valid) in [
            (MAX_REQUEST_CALLS, max_request_count, true),
            (MAX_REQUEST_CALLS, max_request_count + 1, false),
            (MAX_REQUEST_CALLS + 1, 1, false),
        ] {
            let batch = create_batch(vec![Call::default(); call_count], request_count);
            let bytes = encode_as(&batch, ExtensionFormat::Compact);
            assert_eq!(decode_batch(&mut &bytes[..], 0).is_some(), is_valid);
        }
    }
}
