//! The wire format. Frames are cut into chunks, so that lanes interleave on one connection.
//!
//! A chunk is a flag byte (bits 0-2 the lane, bit 3 first chunk, bit 4 last chunk), a little-endian
//! `u16` length, and that many bytes. Three zero bytes are a keepalive.

pub(crate) const HEADER_BYTES: usize = 3;
/// A full chunk with its header fills one TLS record.
pub(crate) const MAX_CHUNK_BYTES: usize = (16 << 10) - HEADER_BYTES;
pub(crate) const KEEPALIVE: [u8; HEADER_BYTES] = [0; HEADER_BYTES];
/// What a frame counts for in every budget beyond its length, so budgets bound frame counts too.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = 1 << 10;

const LANE_MASK: u8 = 0b111;
const FIRST_FLAG: u8 = 1 << 3;
const LAST_FLAG: u8 = 1 << 4;

/// Selects a frame's send queue and the inbox in which it arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Small replica messages, such as votes. Always sent first.
    Priority,
    /// Large replica messages, such as batches and proofs.
    Bulk,
    /// Background traffic, with a small share of a link that `Bulk` saturates.
    Aggregation,
    /// Background traffic, like `Aggregation`.
    StateSync,
    /// Small, infrequent health reports. Sent right after `Priority`, because they compare clocks.
    Health,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct ChunkHeader {
    pub lane: Lane,
    pub is_first: bool,
    pub is_last: bool,
    pub length: usize,
}

impl Lane {
    pub(crate) const ALL: [Self; 5] =
        [Self::Priority, Self::Bulk, Self::Aggregation, Self::StateSync, Self::Health];

    pub(crate) fn is_background(self) -> bool {
        matches!(self, Self::Aggregation | Self::StateSync | Self::Health)
    }
}

impl ChunkHeader {
    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let flags = (u8::from(self.is_first) * FIRST_FLAG) | (u8::from(self.is_last) * LAST_FLAG);
        let [low, high] = (self.length as u16).to_le_bytes();
        [self.lane as u8 | flags, low, high]
    }

    /// Returns `None` for unknown flags or a length over `MAX_CHUNK_BYTES`.
    pub fn decode([flags, low, high]: [u8; HEADER_BYTES]) -> Option<Self> {
        let header = Self {
            lane: *Lane::ALL.get(usize::from(flags & LANE_MASK))?,
            is_first: flags & FIRST_FLAG != 0,
            is_last: flags & LAST_FLAG != 0,
            length: u16::from_le_bytes([low, high]).into(),
        };
        (header.length <= MAX_CHUNK_BYTES && header.encode()[0] == flags).then_some(header)
    }
}
