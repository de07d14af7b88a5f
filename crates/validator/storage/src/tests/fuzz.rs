//! Seeded fuzzing of the history that comes from outside: single batches, and archives.

use silverbrook_fuzz::{fuzz_claim, fuzz_verifier};
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{Batch, Height, Operation, RowOutcome, encode};
use tempfile::TempDir;

use super::fixture::*;
use crate::codec::{decode_batch, encode_batch};
use crate::disk::Directory;
use crate::frame::{FrameWriter, compute_header_checksum};
use crate::*;

#[test]
fn fuzzed_batch_is_refused_or_unchanged() {
    let ledger = Ledger::generate(1, 10);
    fuzz_claim(&encode_batch(ledger.get_batch(1)).unwrap(), 2000, |bytes| {
        decode_certified_batch(&ledger.epochs, Height(1), bytes).ok()
    });
}

#[test]
fn batch_over_the_operation_limit_does_not_decode() {
    let mut finalized = (**Ledger::generate(1, 1).get_batch(1)).clone();
    let mut signed = finalized.batch.requests[0].clone();
    for (operation_count, is_valid) in
        [(MAX_BATCH_OPERATIONS, true), (MAX_BATCH_OPERATIONS + 1, false)]
    {
        signed.request.operations = vec![Operation::OpenAccount; operation_count];
        finalized.batch = Batch::new(vec![signed.clone()]).into();
        finalized.outcomes = vec![RowOutcome::QuotaExceeded; operation_count];
        assert_eq!(decode_batch(&encode_batch(&finalized).unwrap()).is_some(), is_valid);
    }
}

#[test]
fn fuzzed_archive_is_refused() {
    let (ledger, output) = (Ledger::generate(3, 4), TempDir::new().unwrap());
    let (directory, path) = (ledger.init(), output.path().join("archive"));
    let (storage, _) = ledger.open(directory.path());
    ledger.finalize(&storage, 1..=3);
    export_archive(directory.path(), &ledger.epochs, (None, None), &path, IGNORE_PROGRESS).unwrap();
    fuzz_verifier(&std::fs::read(&path).unwrap(), 2000, |bytes| {
        std::fs::write(&path, bytes).unwrap();
        verify_archive(&path, &ledger.epochs, |_| {}).is_ok()
    });
}

/// Checksums stop only accidents, because the author of an archive can compute them.
#[test]
fn archive_with_fuzzed_heights_and_frame_length_under_valid_checksums_is_refused() {
    let (ledger, output) = (Ledger::generate(1, 4), TempDir::new().unwrap());
    let (path, batch) = (output.path().join("archive"), encode_batch(ledger.get_batch(1)).unwrap());
    let mut writer =
        FrameWriter::create(&Directory::new(output.path(), ledger.get_root())).unwrap();
    writer.publish("archive").unwrap();
    let file_header = std::fs::read(&path).unwrap();
    // The salt precedes the header's 4-byte checksum.
    let salt = u64::from_le_bytes(*file_header[..file_header.len() - 4].last_chunk().unwrap());
    fuzz_verifier(&encode(&(Height(1), Height(1), batch.len() as u32)), 1000, |bytes| {
        let Some((heights, length)) = bytes.split_last_chunk() else { return false };
        let mut archive = file_header.clone();
        let frames = [(heights, heights.len() as u32), (&batch[..], u32::from_le_bytes(*length))];
        for (payload, length) in frames {
            let (offset, checksum) = (archive.len() as u64, crc32fast::hash(payload));
            let header =
                (length, checksum, compute_header_checksum(salt, offset, length, checksum));
            archive.extend(encode(&header).iter().chain(payload));
        }
        std::fs::write(&path, archive).unwrap();
        verify_archive(&path, &ledger.epochs, |_| {}).is_ok()
    });
}
