//! Verifies the finality certificate of each height once, and tracks the highest verified height.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use silverbrook_types::{EpochHistory, FinalityCertificate, FinalityHeader, Height, Verified};
use tokio::sync::{Mutex, watch};

use crate::ProofError;

pub(crate) const MAX_CACHED_HEIGHTS: usize = 1024;

pub(crate) type SharedCertificate = Arc<Verified<FinalityCertificate>>;

#[derive(Default)]
pub(crate) struct CertificateCache {
    verified: watch::Sender<BTreeMap<Height, SharedCertificate>>,
    /// Held during a pairing check: the receipts of one batch arrive together, and need only one.
    verification_lock: Mutex<()>,
    highest_height: AtomicU64,
}

impl CertificateCache {
    /// Returns a verified certificate of the same header, whose signers may differ.
    pub(crate) async fn verify_certificate(
        &self,
        certificate: FinalityCertificate,
        epochs: &EpochHistory,
    ) -> Result<SharedCertificate, ProofError> {
        if let Some(cached) = self.find_certificate(&certificate.statement) {
            return Ok(cached);
        }
        // A waiter leaves the lock's queue once its header is verified. If each took the lock in
        // turn, the next height's receipts would queue behind them, and the convoy would never end.
        let _guard = tokio::select! {
            cached = self.wait_for_certificate(&certificate.statement) => return Ok(cached),
            guard = self.verification_lock.lock() => guard,
        };
        if let Some(cached) = self.find_certificate(&certificate.statement) {
            return Ok(cached);
        }
        let certificate = Arc::new(epochs.verify_certificate(certificate)?);
        let height = certificate.statement.height;
        if self.verified.borrow().contains_key(&height) {
            tracing::error!(%height, "two different headers have valid finality certificates");
            return Err(ProofError::Fork(height));
        }
        self.raise_height(height);
        self.verified.send_modify(|verified| {
            verified.insert(height, certificate.clone());
            if verified.len() > MAX_CACHED_HEIGHTS {
                verified.pop_first();
            }
        });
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

    async fn wait_for_certificate(&self, header: &FinalityHeader) -> SharedCertificate {
        let mut insertions = self.verified.subscribe();
        loop {
            if let Some(cached) = self.find_certificate(header) {
                return cached;
            }
            insertions.changed().await.expect("`self` holds the sender");
        }
    }

    fn find_certificate(&self, header: &FinalityHeader) -> Option<SharedCertificate> {
        self.verified
            .borrow()
            .get(&header.height)
            .filter(|cached| cached.statement == *header)
            .cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use silverbrook_mock_ledger::{Behaviour, start_ledger};

    use super::*;

    /// The lock is fair, so it passes to the second caller, which stands for a long pairing check.
    #[tokio::test]
    async fn receipt_of_a_verified_header_does_not_wait_for_the_check_of_another() {
        let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
        let epochs = EpochHistory::new(ledger.genesis.clone()).unwrap();
        let certificate = epochs.get_genesis_certificate().into_inner();
        let mut next_certificate = certificate.clone();
        next_certificate.statement.height = Height(1);

        let cache = CertificateCache::default();
        let guard = cache.verification_lock.lock().await;
        let mut first = pin!(cache.verify_certificate(certificate.clone(), &epochs));
        let mut second = pin!(cache.verify_certificate(next_certificate, &epochs));
        let mut third = pin!(cache.verify_certificate(certificate, &epochs));
        for call in [&mut first, &mut second, &mut third] {
            assert!(call.now_or_never().is_none());
        }
        drop(guard);
        let verified = first.await.unwrap();
        let cached = third.now_or_never().expect("the third call still waits for the lock");
        assert!(Arc::ptr_eq(&verified, &cached.unwrap()));
    }
}
