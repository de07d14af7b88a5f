//! Messages of the next epoch, from peers that have finalized the seal first.

use std::collections::BTreeMap;

use silverbrook_types::ValidatorIndex;

use crate::Message;

/// What does not fit is repeated or pulled later.
const TOTAL_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct EarlyMessages(BTreeMap<ValidatorIndex, (usize, Vec<Message>)>);

impl EarlyMessages {
    /// Returns whether `message` fits, if `from` may use one share of `share_count`.
    pub fn try_push(&mut self, from: ValidatorIndex, message: Message, share_count: usize) -> bool {
        let (byte_count, messages) = self.0.entry(from).or_default();
        let total = *byte_count + message.compute_charge().0 + size_of::<Message>();
        let fits = total <= TOTAL_BYTES / share_count;
        if fits {
            *byte_count = total;
            messages.push(message);
        }
        fits
    }

    pub fn into_messages(self) -> impl Iterator<Item = (ValidatorIndex, Message)> {
        self.0.into_iter().flat_map(|(from, (_, messages))| {
            messages.into_iter().map(move |message| (from, message))
        })
    }
}
