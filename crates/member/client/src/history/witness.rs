//! Compares the trusted validator's answer with another's, so that it cannot change a read alone. Asking f + 1 every
//! time would make hundreds of validators compute each page.

use std::pin::pin;

use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::HistoryReader;
use super::tally::PrefixTest;

/// With a third of the validators faulty, all of these are in about 1 of 80 reads.
const MAX_WITNESSES: usize = 4;

/// What other validators say about an answer.
pub(super) enum Confirmation<T> {
    /// One gives the same answer, or a longer one.
    Confirmed,
    /// The longest part that one confirms.
    Prefix(T),
    /// None confirms a part, and one gives another answer.
    Contradicted,
    /// Those that were asked are down, or have pruned the answer.
    Unavailable,
}

impl HistoryReader {
    /// Asks one validator at a time, until one confirms `value` as the answer for `path`.
    pub(super) async fn confirm_answer<T: DeserializeOwned + Eq>(
        &self,
        path: &str,
        value: &T,
        is_prefix: PrefixTest<'_, T>,
    ) -> Confirmation<T> {
        let (client, committee) = (&self.client, self.client.committee());
        let mut witnesses = client.route.list_validators().to_vec();
        witnesses.retain(|&validator| {
            Some(validator) != self.trusted_validator
                && committee.contains(validator)
                && client.get_endpoint(validator).has_url()
                && client.shared.suspensions.get_fault(validator).is_none()
        });
        witnesses.truncate(MAX_WITNESSES);
        let mut confirmation = Confirmation::Unavailable;
        // The silent ones together may take only a part of the timeout.
        let ask_all = async {
            let mut answers = pin!(stream::iter(witnesses).then(|it| self.ask_trusted(it, path)));
            while let Some(answer) = answers.next().await {
                let Some(Ok(other)) = answer else { continue };
                if other == *value || is_prefix(value, &other) {
                    confirmation = Confirmation::Confirmed;
                    break;
                } else if let Confirmation::Prefix(prefix) = &confirmation
                    && !is_prefix(prefix, &other)
                {
                    continue;
                } else if is_prefix(&other, value) {
                    confirmation = Confirmation::Prefix(other);
                } else if matches!(confirmation, Confirmation::Unavailable) {
                    confirmation = Confirmation::Contradicted;
                }
            }
        };
        _ = timeout(self.timeout / 2, ask_all).await;
        confirmation
    }
}
