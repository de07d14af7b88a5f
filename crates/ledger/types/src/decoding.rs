//! Borsh decoders that apply a protocol limit before they allocate.
//!
//! Borsh alone bounds a vector by the length of its input. An operation can take 1 byte there and
//! 48 in memory, so one peer message of 4 MiB would decode to 192 MiB.

use std::io::{Error, ErrorKind, Read, Result};

use borsh::BorshDeserialize;

use crate::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_CALLS, MAX_REQUEST_OPERATIONS};
use crate::{CallHeader, Operation, RowOutcome, SignedRequest, TextReference};

/// Decodes requests that together hold at most `MAX_BATCH_OPERATIONS` operations.
pub fn deserialize_requests(reader: &mut impl Read) -> Result<Vec<SignedRequest>> {
    let mut operation_count = 0;
    let request_count = read_length(reader, "request count", MAX_BATCH_OPERATIONS)?;
    let read_request = |_| {
        let signed = SignedRequest::deserialize_reader(reader)?;
        operation_count += signed.request.operations.len();
        check_limit("total operation count", operation_count, MAX_BATCH_OPERATIONS)?;
        Ok(signed)
    };
    (0..request_count).map(read_request).collect()
}

/// Decodes a last field that earlier versions of its format lack.
pub fn deserialize_or_default<T: BorshDeserialize + Default>(reader: &mut impl Read) -> Result<T> {
    let mut bytes = Vec::new();
    match reader.read_to_end(&mut bytes)? {
        0 => Ok(T::default()),
        _ => borsh::from_slice(&bytes),
    }
}

pub(crate) fn deserialize_operations(reader: &mut impl Read) -> Result<Vec<Operation>> {
    read_vector(reader, "operation count", MAX_REQUEST_OPERATIONS)
}

pub(crate) fn deserialize_outcomes(reader: &mut impl Read) -> Result<Vec<RowOutcome>> {
    read_vector(reader, "outcome count", MAX_BATCH_OPERATIONS)
}

pub(crate) fn deserialize_calls(reader: &mut impl Read) -> Result<Vec<CallHeader>> {
    read_vector(reader, "call count", MAX_REQUEST_CALLS)
}

pub(crate) fn deserialize_references(reader: &mut impl Read) -> Result<Vec<(u16, TextReference)>> {
    read_vector(reader, "text reference count", MAX_REQUEST_OPERATIONS)
}

pub fn read_vector<T: BorshDeserialize>(
    reader: &mut impl Read,
    name: &str,
    limit: usize,
) -> Result<Vec<T>> {
    let length = read_length(reader, name, limit)?;
    let mut items = Vec::with_capacity(length);
    for _ in 0..length {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}

fn read_length(reader: &mut impl Read, name: &str, limit: usize) -> Result<usize> {
    let length = u32::deserialize_reader(reader)? as usize;
    check_limit(name, length, limit).map(|()| length)
}

fn check_limit(name: &str, count: usize, limit: usize) -> Result<()> {
    if count > limit {
        let message = format!("the {name} {count} exceeds the limit of {limit}");
        return Err(Error::new(ErrorKind::InvalidData, message));
    }
    Ok(())
}
