//! The payments that programs have made without a check, as through `/v1/transfers`. There may be any
//! number of them, so no host stores them. A check reads those that may match its file.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashSet};
use std::rc::Rc;
use std::time::Duration;

use silverbrook_types::{Height, RequestId, Transfer};

use crate::error::Result;
use crate::fingerprint::Fingerprint;
use crate::matching::{TransferSet, iterate_queries};
use crate::record::{SavedTransfer, Source};
use crate::{Index, Ledger, LedgerTime, PaymentFile};

/// Of the payments with one fingerprint and class, the newest are kept.
const MAX_KEPT_PAYMENTS: usize = 16;

pub(crate) struct ProgramPayments<'a> {
    file: &'a PaymentFile,
    /// Accepts the transfers that the caller may know of.
    is_visible: &'a dyn Fn(&Transfer) -> bool,
    /// Of every query of `file`.
    fingerprints: OnceCell<HashSet<Fingerprint>>,
    pub found: TransferSet,
    /// The ledger is read through this height.
    pub height: Height,
    /// The end of the history that could not be read.
    gap: Option<LedgerTime>,
}

/// The page of the lane `keys` that was read last.
#[derive(Default)]
struct KeyedRequests {
    requests: BTreeSet<(Height, RequestId)>,
    end: Height,
}

impl<'a> ProgramPayments<'a> {
    pub fn new(file: &'a PaymentFile, is_visible: &'a dyn Fn(&Transfer) -> bool) -> Self {
        let (fingerprints, found) = Default::default();
        Self { file, is_visible, fingerprints, found, height: Height(0), gap: None }
    }

    /// Whether `saved` has the fingerprint of a query of the file.
    pub fn may_match(&self, saved: &SavedTransfer) -> bool {
        let fingerprints = self.fingerprints.get_or_init(|| {
            let queries = self.file.payments.iter().flat_map(|it| iterate_queries(self.file, it));
            queries.map(|(query, _)| query.fingerprint).collect()
        });
        saved.list_fingerprints().iter().any(|it| fingerprints.contains(it))
    }

    /// The end of the pruned history that neither these payments nor `index` cover.
    pub fn find_gap(&self, index: &Index) -> Result<Option<LedgerTime>> {
        Ok(index.find_gap()?.into_iter().chain(self.gap).max_by_key(|gap| gap.height))
    }

    /// Reads the heights through `end`, which `index` has. Returns whether it found a payment or a gap.
    pub async fn read_new_payments(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        end: Height,
    ) -> Result<bool> {
        let mut after = self.height.max(index.read_progress()?.program_height);
        let (mut keyed, mut has_changed) = (KeyedRequests::default(), false);
        while after < end {
            let page = ledger.read_feed(after, None).await?;
            has_changed |= page.gap.is_some();
            (self.gap, after) = (page.gap.or(self.gap), page.end.height.min(end));
            for link in page.links.into_iter().filter(|link| link.height <= end) {
                let (time, mut run_request) = (LedgerTime::from(&link), None);
                for entry in link.entries {
                    let (id, is_own) = (entry.request.id, entry.request.member == ledger.member());
                    let saved = SavedTransfer::new(time, entry, Source::KeylessProgram);
                    if !is_own || run_request == Some(id) || !self.may_match(&saved) {
                        continue;
                    } else if let Some(indexed) = index.find_transfer(saved.get_position())? {
                        run_request = indexed.get_run().and(Some(id));
                        continue;
                    }
                    let source = match keyed.has_request(ledger, time.height, id).await? {
                        true => Source::Program,
                        false => Source::KeylessProgram,
                    };
                    has_changed |= self.insert_payment(SavedTransfer { source, ..saved });
                }
            }
        }
        self.height = self.height.max(end);
        Ok(has_changed)
    }

    /// Returns whether `saved` may match the file.
    fn insert_payment(&mut self, saved: SavedTransfer) -> bool {
        let is_kept = (self.is_visible)(&saved.transfer) && self.may_match(&saved);
        let saved = Rc::new(saved);
        for fingerprint in saved.list_fingerprints().into_iter().filter(|_| is_kept) {
            if self.fingerprints.get().is_some_and(|set| set.contains(&fingerprint)) {
                let list = self.found.0.entry((fingerprint, saved.get_class())).or_default();
                list.drain(..list.len().saturating_sub(MAX_KEPT_PAYMENTS - 1));
                list.push(saved.clone());
            }
        }
        is_kept
    }
}

impl KeyedRequests {
    /// `height` is finalized, and never decreases between two calls.
    async fn has_request(
        &mut self,
        ledger: &impl Ledger,
        height: Height,
        id: RequestId,
    ) -> Result<bool> {
        while self.end < height {
            let page = ledger.read_keys(height.previous(), Duration::ZERO).await?;
            let links = page.links.iter();
            let requests =
                links.flat_map(|link| link.entries.iter().map(|it| (link.height, it.id)));
            *self = Self { requests: requests.collect(), end: page.end.height };
        }
        Ok(self.requests.contains(&(height, id)))
    }
}
