//! Notices a payment with an idempotency key for a row that a run has yet to send. A program's payment
//! has no row guard, so the ledger does not exclude that row.

use std::collections::HashSet;

use silverbrook_types::{Height, KeyDigest, Reference};

use crate::Ledger;
use crate::error::Result;
use crate::payment::list_reference_keys;

pub(crate) struct KeyMonitor {
    /// The reference keys of the rows that are not yet signed.
    pub unsent_keys: HashSet<KeyDigest>,
    /// The payments through this height are checked.
    pub height: Height,
}

impl KeyMonitor {
    /// Whether a keyed payment since the last call may have the payee and reference of an unsent row.
    pub async fn find_conflict(&mut self, ledger: &impl Ledger) -> Result<bool> {
        let mut is_caught_up = self.unsent_keys.is_empty();
        while !is_caught_up {
            let keys = ledger.read_keys(self.height).await?;
            for link in &keys.links {
                while self.height < link.height {
                    let feed = ledger.read_feed(link.height.previous(), None).await?;
                    let entries = feed.links.iter().flat_map(|link| &link.entries);
                    let mut paid_keys = entries
                        .filter(|entry| {
                            entry.request.member == ledger.member() && entry.outcome.is_payment()
                        })
                        .flat_map(|entry| {
                            let reference = Reference::new(
                                entry.transfer.reference,
                                entry.text_reference.as_ref(),
                            );
                            list_reference_keys(&entry.transfer, &reference)
                        });
                    if paid_keys.any(|key| self.unsent_keys.contains(&key)) {
                        return Ok(true);
                    }
                    self.height = feed.end.height;
                }
            }
            (self.height, is_caught_up) = (self.height.max(keys.end.height), keys.is_caught_up);
        }
        Ok(false)
    }
}
