//! One peer's send queues, and the order in which their chunks leave.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;

use crate::Lane;
use crate::chunk::{ChunkHeader, FRAME_OVERHEAD_BYTES, HEADER_BYTES, MAX_CHUNK_BYTES};
use crate::counters::{Counter, Counters};

const MAX_LANE_BYTES: usize = 2 * (MAX_MESSAGE_BYTES + FRAME_OVERHEAD_BYTES);
/// Bound on one write, and so on the bulk data that a priority frame waits for in this process.
const MAX_WRITE_BYTES: usize = 2 * (MAX_CHUNK_BYTES + HEADER_BYTES);
/// When every lane is busy, `Bulk` gets 6 chunks in 8 and each background lane 1.
const SCHEDULE: [Lane; 8] = {
    use Lane::{Aggregation, Bulk, StateSync};
    [Bulk, Bulk, Bulk, Aggregation, Bulk, Bulk, Bulk, StateSync]
};

/// Shared by all its recipients, and counted in `queued_outbound_bytes` while one holds it.
pub(crate) struct OutboundFrame {
    bytes: Bytes,
    creation_time: Instant,
    counters: Arc<Counters<Counter>>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    queues: [Queue; Lane::ALL.len()],
    schedule_index: usize,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Arc<OutboundFrame>>,
    byte_count: usize,
    /// Bytes of the first frame that have left.
    offset: usize,
}

impl OutboundFrame {
    pub fn new(bytes: Bytes, counters: Arc<Counters<Counter>>) -> Arc<Self> {
        let frame = Self { bytes, creation_time: Instant::now(), counters };
        frame.counters.queued_outbound_bytes.add(frame.get_cost());
        Arc::new(frame)
    }

    fn get_cost(&self) -> usize {
        self.bytes.len() + FRAME_OVERHEAD_BYTES
    }
}

impl Drop for OutboundFrame {
    fn drop(&mut self) {
        self.counters.queued_outbound_bytes.subtract(self.get_cost());
    }
}

impl Outbox {
    /// Returns `false` if the lane is full.
    pub fn push_frame(&mut self, lane: Lane, frame: &Arc<OutboundFrame>) -> bool {
        let queue = &mut self.queues[lane as usize];
        let has_capacity = queue.byte_count + frame.get_cost() <= MAX_LANE_BYTES;
        if has_capacity {
            queue.byte_count += frame.get_cost();
            queue.frames.push_back(frame.clone());
        }
        has_capacity
    }

    pub fn get_oldest_creation_time(&self) -> Option<Instant> {
        self.queues.iter().filter_map(|queue| Some(queue.frames.front()?.creation_time)).min()
    }

    /// Drops every frame and returns their number. The receiver discards a partly sent frame when
    /// the next one of its lane starts.
    pub fn clear(&mut self) -> usize {
        std::mem::take(&mut self.queues).iter().map(|queue| queue.frames.len()).sum()
    }

    /// Returns the bytes of the next write, empty if nothing is queued, and how many frames it ends.
    pub fn take_chunks(&mut self) -> (Vec<u8>, usize) {
        let unsent_bytes = self.queues.iter().map(|queue| queue.byte_count - queue.offset);
        let mut buffer = Vec::with_capacity(unsent_bytes.sum::<usize>().min(MAX_WRITE_BYTES));
        let mut frame_count = 0;
        while buffer.len() + HEADER_BYTES + MAX_CHUNK_BYTES <= MAX_WRITE_BYTES
            && let Some(lane) = self.select_lane()
        {
            frame_count += usize::from(self.queues[lane as usize].append_chunk(lane, &mut buffer));
        }
        (buffer, frame_count)
    }

    fn select_lane(&mut self) -> Option<Lane> {
        let has_frames = |lane: Lane| !self.queues[lane as usize].frames.is_empty();
        if let Some(lane) =
            [Lane::Priority, Lane::Health].into_iter().find(|&lane| has_frames(lane))
        {
            return Some(lane);
        }
        let mut indexes =
            (0..SCHEDULE.len()).map(|step| (self.schedule_index + step) % SCHEDULE.len());
        let index = indexes.find(|&index| has_frames(SCHEDULE[index]))?;
        self.schedule_index = index + 1;
        Some(SCHEDULE[index])
    }
}

impl Queue {
    /// Appends the next chunk of a non-empty queue, and returns whether it ends its frame.
    fn append_chunk(&mut self, lane: Lane, buffer: &mut Vec<u8>) -> bool {
        let frame = &self.frames[0];
        let unsent = &frame.bytes[self.offset..];
        let length = unsent.len().min(MAX_CHUNK_BYTES);
        let is_last = length == unsent.len();
        buffer.extend(ChunkHeader { lane, is_first: self.offset == 0, is_last, length }.encode());
        buffer.extend(&unsent[..length]);
        self.offset += length;
        if is_last {
            self.byte_count -= frame.get_cost();
            self.offset = 0;
            self.frames.pop_front();
        }
        is_last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_frame(outbox: &mut Outbox, lane: Lane, length: usize) -> bool {
        outbox.push_frame(lane, &OutboundFrame::new(vec![0; length].into(), Arc::default()))
    }

    fn take_lanes(outbox: &mut Outbox) -> Vec<Lane> {
        let (buffer, _) = outbox.take_chunks();
        let (mut remaining, mut lanes) = (&buffer[..], Vec::new());
        while let Some((&header, body)) = remaining.split_first_chunk() {
            let header = ChunkHeader::decode(header).unwrap();
            lanes.push(header.lane);
            remaining = &body[header.length..];
        }
        lanes
    }

    #[test]
    fn priority_frames_interrupt_a_bulk_frame_and_share_one_write() {
        let mut outbox = Outbox::default();
        push_frame(&mut outbox, Lane::Bulk, 1 << 20);
        assert_eq!(take_lanes(&mut outbox), [Lane::Bulk; 2]);
        push_frame(&mut outbox, Lane::Priority, 200);
        push_frame(&mut outbox, Lane::Priority, 0);
        assert_eq!(take_lanes(&mut outbox), [Lane::Priority, Lane::Priority, Lane::Bulk]);
    }

    #[test]
    fn background_lanes_get_a_small_share_of_a_busy_link() {
        let mut outbox = Outbox::default();
        for lane in [Lane::StateSync, Lane::Aggregation, Lane::Bulk] {
            push_frame(&mut outbox, lane, 1 << 20);
        }
        let lanes: Vec<_> = (0..16).flat_map(|_| take_lanes(&mut outbox)).collect();
        let count_chunks = |expected| lanes.iter().filter(|&&lane| lane == expected).count();
        assert_eq!(Lane::ALL.map(count_chunks), [0, 24, 4, 4, 0]);
    }

    #[test]
    fn full_lane_refuses_frames_and_leaves_other_lanes_open() {
        let mut outbox = Outbox::default();
        let results = [0; 3].map(|_| push_frame(&mut outbox, Lane::Bulk, MAX_MESSAGE_BYTES));
        assert_eq!(results, [true, true, false]);
        assert!(push_frame(&mut outbox, Lane::Priority, 200));
    }
}
