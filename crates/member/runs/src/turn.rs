//! Keeps a writer from losing the payment lock for ever. Safety does not depend on this.
//!
//! A writer that has lost twice saves a reservation: a placeholder in the lane `rows`. Other writers then wait
//! until a request has the reservation's key too, or until it has expired.

use std::time::Duration;

use silverbrook_types::{Call, KeyDigest, KeyedRequest, Lane, Operation};
use tokio::time::{Instant, sleep, timeout};

use crate::error::Result;
use crate::index::IndexVersion;
use crate::{Index, Ledger, LedgerTime};

/// Of a reservation, in the ledger's time.
pub(crate) const RESERVATION_LIFETIME: Duration = Duration::from_secs(3);
const RESERVATION_ANNOTATION: &[u8] = b"reservation";
const MAX_UNRESERVED_LOSSES: usize = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One writer's attempts at the lock.
#[derive(Clone, Copy, Default)]
pub struct Turn {
    loss_count: usize,
    /// With the end of its lifetime.
    reservation: Option<(KeyDigest, Instant)>,
}

impl Turn {
    /// Another checked payment was saved before the writer's.
    pub fn record_loss(&mut self) {
        self.loss_count += 1;
    }

    /// The writer's last request carries this key.
    pub(crate) fn get_reservation(&self) -> Option<KeyDigest> {
        self.reservation.map(|(key, _)| key)
    }

    /// Waits while another writer has the oldest reservation. Returns the time through which `index` then has
    /// every checked payment, in which version. See [`Index::synchronize_view`] for `retries_gap`.
    pub(crate) async fn wait_for_lock(
        &mut self,
        ledger: &impl Ledger,
        index: &Index,
        retries_gap: bool,
    ) -> Result<(LedgerTime, IndexVersion)> {
        let mut checked = index.synchronize_view(ledger, retries_gap).await?;
        if self.loss_count > MAX_UNRESERVED_LOSSES
            && self.reservation.is_none_or(|(_, end)| end <= Instant::now())
        {
            let key = save_reservation(ledger, checked.0).await?;
            self.reservation = Some((key, Instant::now() + RESERVATION_LIFETIME));
            checked = index.synchronize_view(ledger, false).await?;
        }
        // This bounds the wait also if the host's clock is behind, or new reservations keep coming.
        let deadline = Instant::now() + RESERVATION_LIFETIME;
        while Instant::now() < deadline
            && let Some(oldest) = index.find_reservation(ledger.get_time_ms())?
            && Some(oldest) != self.get_reservation()
        {
            sleep(POLL_INTERVAL).await;
            checked = index.synchronize_view(ledger, false).await?;
        }
        Ok(checked)
    }
}

/// The key of the reservation that `request` is.
pub(crate) fn decode_reservation(request: &KeyedRequest) -> Option<KeyDigest> {
    let call = request.calls.first()?;
    (call.annotation == RESERVATION_ANNOTATION).then_some(call.key)
}

async fn save_reservation(ledger: &impl Ledger, checked: LedgerTime) -> Result<KeyDigest> {
    let key = KeyDigest(uuid::Uuid::now_v7().into_bytes());
    let (operations, annotation) = (vec![Operation::PLACEHOLDER], RESERVATION_ANNOTATION.to_vec());
    let call = Call { key: Some(key), operations, annotation, ..Call::default() };
    let expiry_ms = ledger.compute_expiry_ms(RESERVATION_LIFETIME);
    let signed = ledger.sign_calls(None, vec![call], Lane::Rows, checked.height, expiry_ms)?;
    // A lost reservation only costs the writer another attempt.
    _ = timeout(RESERVATION_LIFETIME, ledger.send_request(signed, RESERVATION_LIFETIME)).await;
    Ok(key)
}
