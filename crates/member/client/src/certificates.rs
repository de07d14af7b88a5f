//! Verifies the finality certificate of each height once, and tracks the highest verified height.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use silverbrook_types::{EpochHistory, FinalityCertificate, FinalityHeader, Height, Verified};

use crate::ProofError;

pub(crate) const MAX_CACHED_HEIGHTS: usize = 1024;
const LOCK_COUNT: usize = 16;

pub(crate) type SharedCertificate = Arc<Verified<FinalityCertificate>>;

#[derive(Default)]
pub(crate) struct CertificateCache {
    verified: RwLock<BTreeMap<Height, SharedCertificate>>,
    /// By height, held during a pairing check: the receipts of one batch arrive together, and need only one.
    /// They block the thread for that millisecond. An asynchronous lock would pass to a task that may be
    /// behind every other in the run queue, and a busy client would verify fewer heights than the ledger adds.
    verification_locks: [Mutex<()>; LOCK_COUNT],
    highest_height: AtomicU64,
}

impl CertificateCache {
    /// Returns a verified certificate of the same header, whose signers may differ.
    pub(crate) fn verify_certificate(
        &self,
        certificate: FinalityCertificate,
        epochs: &EpochHistory,
    ) -> Result<SharedCertificate, ProofError> {
        if let Some(cached) = self.find_certificate(&certificate.statement) {
            return Ok(cached);
        }
        let height = certificate.statement.height;
        let _guard = self.verification_locks[height.0 as usize % LOCK_COUNT].lock();
        if let Some(cached) = self.find_certificate(&certificate.statement) {
            return Ok(cached);
        }
        let certificate = Arc::new(epochs.verify_certificate(certificate)?);
        let mut verified = self.verified.write();
        if let Some(cached) = verified.get(&height) {
            // A restart has discarded the cached header. It stays, as the evidence of that.
            let get_timeline = |it: &SharedCertificate| epochs.get_timeline_at(it.statement.epoch);
            if get_timeline(cached) != get_timeline(&certificate) {
                return Ok(certificate);
            }
            tracing::error!(%height, "two different headers have valid finality certificates");
            return Err(ProofError::Fork(height));
        }
        self.raise_height(height);
        verified.insert(height, certificate.clone());
        if verified.len() > MAX_CACHED_HEIGHTS {
            verified.pop_first();
        }
        Ok(certificate)
    }

    pub(crate) fn get_highest_height(&self) -> Height {
        Height(self.highest_height.load(Ordering::SeqCst))
    }

    pub(crate) fn raise_height(&self, height: Height) {
        self.highest_height.fetch_max(height.0, Ordering::SeqCst);
    }

    pub(crate) fn replace_height(&self, Height(current): Height, Height(new): Height) {
        _ = self.highest_height.compare_exchange(current, new, Ordering::SeqCst, Ordering::SeqCst);
    }

    fn find_certificate(&self, header: &FinalityHeader) -> Option<SharedCertificate> {
        self.verified
            .read()
            .get(&header.height)
            .filter(|cached| cached.statement == *header)
            .cloned()
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, start_ledger};

    use super::*;

    /// The held lock stands for a long pairing check.
    #[tokio::test]
    async fn receipt_waits_neither_for_the_check_of_another_height_nor_once_its_header_is_verified()
    {
        let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
        let epochs = EpochHistory::new(ledger.genesis.clone()).unwrap();
        let certificate = epochs.get_genesis_certificate().into_inner();

        let cache = CertificateCache::default();
        let _next_guard = cache.verification_locks[1].lock();
        let verified = cache.verify_certificate(certificate.clone(), &epochs).unwrap();
        let _own_guard = cache.verification_locks[0].lock();
        let cached = cache.verify_certificate(certificate, &epochs).unwrap();
        assert!(Arc::ptr_eq(&verified, &cached));
    }

    #[tokio::test]
    async fn receipts_that_queue_for_one_check_share_its_result() {
        let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
        let epochs = EpochHistory::new(ledger.genesis.clone()).unwrap();
        let certificate = epochs.get_genesis_certificate().into_inner();
        // Only a thread that misses the cache before the first one fills it has to queue.
        for _ in 0..100 {
            let (cache, barrier) = (CertificateCache::default(), std::sync::Barrier::new(5));
            let verify = || {
                barrier.wait();
                cache.verify_certificate(certificate.clone(), &epochs).unwrap()
            };
            let results = std::thread::scope(|scope| {
                let guard = cache.verification_locks[0].lock();
                let threads = [(); 4].map(|()| scope.spawn(verify));
                barrier.wait();
                std::thread::yield_now();
                drop(guard);
                threads.map(|thread| thread.join().unwrap())
            });
            assert!(results.iter().all(|result| Arc::ptr_eq(result, &results[0])));
        }
    }
}
