//! Rule A3: the proofs of nodes that this validator holds, and the downloads of announced ones.

use std::collections::BTreeMap;

use silverbrook_peers::PeerTable;
use silverbrook_types::ValidatorIndex;

use crate::interface::Outbox;
use crate::tree::Backlog;
use crate::{Message, RangeProof, Span};

/// After this long, a download asks every source. False announcements cannot delay it further.
pub(crate) const RETRY_DELAY_MS: u64 = 500;
/// After this long, the announcements of a node no longer count as its proof.
const DOWNLOAD_TIMEOUT_MS: u64 = 2_000;

pub(crate) struct RangeStore {
    validator_count: usize,
    proofs: BTreeMap<Span, RangeProof>,
    downloads: BTreeMap<Span, Download>,
}

struct Download {
    /// By validator index.
    has_announced: Vec<bool>,
    unrequested_sources: Vec<ValidatorIndex>,
    /// Those that have not responded.
    requested_sources: Vec<ValidatorIndex>,
    start_time_ms: Option<u64>,
}

impl RangeStore {
    pub fn new(validator_count: usize) -> Self {
        Self { validator_count, proofs: BTreeMap::new(), downloads: BTreeMap::new() }
    }

    pub fn get_proof(&self, node: Span) -> Option<&RangeProof> {
        self.proofs.get(&node)
    }

    /// Whether `node` is held, or is announced and its download has not timed out.
    pub fn is_available(&self, now_ms: u64, node: Span) -> bool {
        self.proofs.contains_key(&node)
            || self.is_download_pending(now_ms, node, DOWNLOAD_TIMEOUT_MS)
    }

    /// Whether the first source of `node` still has time to respond.
    pub fn is_response_expected(&self, now_ms: u64, node: Span) -> bool {
        self.is_download_pending(now_ms, node, RETRY_DELAY_MS)
    }

    pub fn insert_proof(&mut self, proof: RangeProof) {
        self.downloads.remove(&proof.span);
        self.proofs.insert(proof.span, proof);
    }

    pub fn record_announcement(&mut self, peer: ValidatorIndex, node: Span) {
        if self.proofs.contains_key(&node) {
            return;
        }
        let download = self.downloads.entry(node).or_insert_with(|| Download {
            has_announced: vec![false; self.validator_count],
            unrequested_sources: Vec::new(),
            requested_sources: Vec::new(),
            start_time_ms: None,
        });
        if let Some(has_announced @ false) = download.has_announced.get_mut(peer.as_usize()) {
            *has_announced = true;
            download.unrequested_sources.push(peer);
        }
    }

    /// Starts or continues the download of `node`, if it is announced. Asks each source once.
    pub fn request_proof(&mut self, now_ms: u64, node: Span, outbox: &mut Outbox) {
        let Some(download) = self.downloads.get_mut(&node) else { return };
        let source_count = match download.start_time_ms {
            _ if download.unrequested_sources.is_empty() => return,
            None => 1,
            Some(_) if download.get_age_ms(now_ms) < RETRY_DELAY_MS => return,
            Some(_) => download.unrequested_sources.len(),
        };
        download.start_time_ms.get_or_insert(now_ms);
        outbox.send_message(&download.unrequested_sources[..source_count], Message::Request(node));
        download.requested_sources.extend(download.unrequested_sources.drain(..source_count));
    }

    /// Whether to verify a response: only the first to a request, while the proof is missing.
    pub fn admit_response(&mut self, peer: ValidatorIndex, node: Span) -> bool {
        self.downloads.get_mut(&node).is_some_and(|download| {
            download.requested_sources.extract_if(.., |source| *source == peer).count() > 0
        })
    }

    pub fn remove_unusable_sources(&mut self, peers: &PeerTable) {
        for download in self.downloads.values_mut() {
            for sources in [&mut download.unrequested_sources, &mut download.requested_sources] {
                for source in sources.extract_if(.., |source| !peers.is_usable(*source)) {
                    download.has_announced[source.as_usize()] = false;
                }
            }
        }
    }

    pub fn remove_obsolete_nodes(&mut self, backlog: Backlog) {
        self.proofs.retain(|&node, _| backlog.is_relevant(node));
        self.downloads.retain(|&node, _| backlog.is_relevant(node));
    }

    fn is_download_pending(&self, now_ms: u64, node: Span, timeout_ms: u64) -> bool {
        self.downloads.get(&node).is_some_and(|download| {
            download.has_source() && download.get_age_ms(now_ms) < timeout_ms
        })
    }
}

impl Download {
    fn has_source(&self) -> bool {
        !(self.unrequested_sources.is_empty() && self.requested_sources.is_empty())
    }

    fn get_age_ms(&self, now_ms: u64) -> u64 {
        self.start_time_ms.map_or(0, |start_time_ms| now_ms - start_time_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_response_is_expected_once_every_source_is_unusable() {
        let (mut store, node) = (RangeStore::new(4), Span { start: 7, end: 14 });
        store.record_announcement(ValidatorIndex(1), node);
        assert!(store.is_response_expected(0, node));
        store.remove_unusable_sources(&PeerTable::new(ValidatorIndex(0), 4));
        assert!(!store.is_response_expected(0, node));
    }
}
