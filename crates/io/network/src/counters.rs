//! Traffic counters.

use std::sync::atomic::{AtomicU64, Ordering};

/// Totals since the start. Byte counts include chunk headers and exclude TLS and TCP overhead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters<T = u64> {
    pub sent_bytes: T,
    pub sent_frames: T,
    pub received_bytes: T,
    pub received_frames: T,
    /// Frames that were too large, or for a peer that was down or too slow.
    pub dropped_outbound_frames: T,
    /// Frames from a muted peer, or for a full background inbox.
    pub dropped_inbound_frames: T,
    pub opened_links: T,
    /// Inbound connections that did not become authenticated links.
    pub failed_handshakes: T,
    /// Memory that unsent frames hold now. A frame for many peers counts once.
    pub queued_outbound_bytes: T,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    pub fn subtract(&self, count: usize) {
        self.0.fetch_sub(count as u64, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Counters<Counter> {
    pub(crate) fn get_values(&self) -> Counters {
        Counters {
            sent_bytes: self.sent_bytes.get(),
            sent_frames: self.sent_frames.get(),
            received_bytes: self.received_bytes.get(),
            received_frames: self.received_frames.get(),
            dropped_outbound_frames: self.dropped_outbound_frames.get(),
            dropped_inbound_frames: self.dropped_inbound_frames.get(),
            opened_links: self.opened_links.get(),
            failed_handshakes: self.failed_handshakes.get(),
            queued_outbound_bytes: self.queued_outbound_bytes.get(),
        }
    }
}
