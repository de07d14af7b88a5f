//! BLAKE3 of many short, independent inputs, one per SIMD lane.
//!
//! The library uses its lanes only for the chunks of one long input. Its digests and these are equal.

use std::array;
use std::ops::Range;

use blake3::{BLOCK_LEN, CHUNK_LEN, KEY_LEN};
use borsh::BorshSerialize;
use wide::u32x16;

use crate::{Digest, append_encoding};

const LANE_COUNT: usize = 16;
/// Fewer inputs are faster one at a time.
const MIN_USED_LANES: usize = 3;
/// Queued inputs are hashed once they take this much, while they are still in the cache.
const MAX_QUEUED_BYTES: usize = 32 << 10;

const INITIAL_VALUE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const MESSAGE_PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const ROUND_COUNT: usize = 7;
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

#[derive(Default)]
pub struct HashQueue {
    key: Option<&'static [u8; KEY_LEN]>,
    /// The queued inputs, each padded with zeros to whole blocks.
    bytes: Vec<u8>,
    inputs: Vec<QueuedInput>,
    digests: Vec<Digest>,
}

struct QueuedInput {
    range: Range<usize>,
    digest_index: usize,
}

/// One word of each lane.
type Words = u32x16;

impl HashQueue {
    /// A queue for keyed BLAKE3.
    pub fn with_key(key: &'static [u8; KEY_LEN]) -> Self {
        Self { key: Some(key), ..Self::default() }
    }

    /// Queues the input of [`Digest::compute`].
    pub fn push_value(&mut self, domain: &str, value: &impl BorshSerialize) {
        self.push_input(|bytes| append_encoding(bytes, &(domain, value)));
    }

    pub fn push_bytes(&mut self, input: &[u8]) {
        match input.len() {
            ..=CHUNK_LEN => self.push_input(|bytes| bytes.extend_from_slice(input)),
            _ => self.digests.push(hash_single(self.key, input)),
        }
    }

    /// The digest of each input, in order.
    pub fn into_digests(mut self) -> Vec<Digest> {
        self.hash_queued();
        self.digests
    }

    fn push_input(&mut self, append_input: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        append_input(&mut self.bytes);
        let input =
            QueuedInput { range: start..self.bytes.len(), digest_index: self.digests.len() };
        self.bytes.resize(start + input.count_blocks() * BLOCK_LEN, 0);
        self.inputs.push(input);
        self.digests.push(Digest::default());
        if self.bytes.len() >= MAX_QUEUED_BYTES {
            self.hash_queued();
        }
    }

    fn hash_queued(&mut self) {
        let Self { key, bytes, inputs, digests } = self;
        inputs.sort_unstable_by_key(QueuedInput::count_blocks);
        let runs = inputs.chunk_by(|left, right| left.count_blocks() == right.count_blocks());
        for group in runs.flat_map(|run| run.chunks(LANE_COUNT)) {
            let is_parallel = group.len() >= MIN_USED_LANES && group[0].range.len() <= CHUNK_LEN;
            let output = is_parallel.then(|| hash_lanes(*key, bytes, group));
            for (lane, input) in group.iter().enumerate() {
                digests[input.digest_index] = match &output {
                    Some(words) => extract_digest(words[lane]),
                    None => hash_single(*key, &bytes[input.range.clone()]),
                };
            }
        }
        bytes.clear();
        inputs.clear();
    }
}

impl QueuedInput {
    fn count_blocks(&self) -> usize {
        self.range.len().div_ceil(BLOCK_LEN).max(1)
    }
}

fn hash_single(key: Option<&[u8; KEY_LEN]>, input: &[u8]) -> Digest {
    Digest(key.map_or_else(|| blake3::hash(input), |key| blake3::keyed_hash(key, input)).into())
}

/// `inputs` are single chunks in `bytes` with the same block count. Returns the final state of each.
fn hash_lanes(
    key: Option<&[u8; KEY_LEN]>,
    bytes: &[u8],
    inputs: &[QueuedInput],
) -> [u32x16; LANE_COUNT] {
    let (key_words, mode) = key.map_or((INITIAL_VALUE, 0), |key| (read_words(key), KEYED_HASH));
    let mut state = array::from_fn(|index| Words::splat(key_words[index % 8]));
    let (mut blocks, mut lengths) = ([u32x16::ZERO; LANE_COUNT], [0; LANE_COUNT]);
    let block_count = inputs[0].count_blocks();
    for block_index in 0..block_count {
        for (lane, input) in inputs.iter().enumerate() {
            let start = input.range.start + block_index * BLOCK_LEN;
            lengths[lane] = (input.range.end - start).min(BLOCK_LEN) as u32;
            blocks[lane] = u32x16::from_array(read_words(&bytes[start..]));
        }
        let start_flags = if block_index == 0 { CHUNK_START } else { 0 };
        let end_flags = if block_index + 1 == block_count { CHUNK_END | ROOT } else { 0 };
        compress_lanes(
            &mut state,
            u32x16::transpose(blocks),
            Words::from_array(lengths),
            mode | start_flags | end_flags,
        );
    }
    u32x16::transpose(state)
}

#[inline(always)]
fn read_words<const COUNT: usize>(bytes: &[u8]) -> [u32; COUNT] {
    let words = &bytes.as_chunks().0[..COUNT];
    array::from_fn(|index| u32::from_le_bytes(words[index]))
}

fn extract_digest(state: u32x16) -> Digest {
    let bytes = state.to_array().map(u32::to_le_bytes);
    Digest(array::from_fn(|index| bytes.as_flattened()[index]))
}

/// The first half of `state` is the chaining value, before and after.
#[inline(always)]
fn compress_lanes(state: &mut [Words; 16], mut message: [Words; 16], lengths: Words, flags: u32) {
    for index in 0..4 {
        state[8 + index] = Words::splat(INITIAL_VALUE[index]);
    }
    // The chunk counter is zero.
    state[12..].copy_from_slice(&[Words::ZERO, Words::ZERO, lengths, Words::splat(flags)]);
    for _ in 0..ROUND_COUNT {
        apply_round(state, &mut message);
    }
    for index in 0..8 {
        state[index] ^= state[index + 8];
    }
}

/// Also permutes `message` for the next round.
#[inline(always)]
fn apply_round(state: &mut [Words; 16], message: &mut [Words; 16]) {
    let words = *message;
    mix_words(state, [0, 4, 8, 12], words[0], words[1]);
    mix_words(state, [1, 5, 9, 13], words[2], words[3]);
    mix_words(state, [2, 6, 10, 14], words[4], words[5]);
    mix_words(state, [3, 7, 11, 15], words[6], words[7]);
    mix_words(state, [0, 5, 10, 15], words[8], words[9]);
    mix_words(state, [1, 6, 11, 12], words[10], words[11]);
    mix_words(state, [2, 7, 8, 13], words[12], words[13]);
    mix_words(state, [3, 4, 9, 14], words[14], words[15]);
    for index in 0..16 {
        message[index] = words[MESSAGE_PERMUTATION[index]];
    }
}

/// The function G of the specification.
#[inline(always)]
fn mix_words(state: &mut [Words; 16], [a, b, c, d]: [usize; 4], first: Words, second: Words) {
    let rotate_right =
        |words: Words, bit_count: u32| words >> bit_count | words << (32 - bit_count);
    for (words, rotations) in [(first, [16, 12]), (second, [8, 7])] {
        state[a] += state[b] + words;
        state[d] = rotate_right(state[d] ^ state[a], rotations[0]);
        state[c] += state[d];
        state[b] = rotate_right(state[b] ^ state[c], rotations[1]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digests_equal_those_of_the_library_at_every_length_and_group_size() {
        let bytes: Vec<_> = (0..9000).map(|index| (index % 251) as u8).collect();
        let mixed = (0..2200).map(|index| &bytes[index..][..index * 7 % 1100]).collect();
        let equal = (0..1100).map(|length| {
            (0..length % 37).map(|index| &bytes[index..][..length]).collect::<Vec<_>>()
        });
        for inputs in equal.chain([mixed]) {
            for key in [None, Some(b"0123456789abcdefghijklmnopqrstuv")] {
                let mut queue = HashQueue { key, ..HashQueue::default() };
                inputs.iter().for_each(|input| queue.push_bytes(input));
                let expected: Vec<_> = inputs.iter().map(|input| hash_single(key, input)).collect();
                assert_eq!(queue.into_digests(), expected);
            }
        }
    }

    #[test]
    fn values_have_the_same_digest_alone_and_together() {
        let values: Vec<_> = (0..2100).map(|length| vec![length as u8; length]).collect();
        let expected: Vec<_> = values.iter().map(|value| Digest::compute("test", value)).collect();
        assert_eq!(Digest::compute_each("test", &values), expected);
    }
}
