//! Follows the protocol among validators, and lies only to clients.

use std::collections::HashMap;

use super::Strategy;

/// Bounds on the responses that are kept for replay.
const MAX_STALE_RESPONSES: usize = 4096;
const MAX_STALE_BYTES: usize = 16 << 10;

pub struct LyingReads;

impl Strategy for LyingReads {}

/// Alternates between a stale response, which was once valid, and a corrupt one.
#[derive(Default)]
pub struct ResponseForger {
    first_responses: HashMap<String, Vec<u8>>,
    response_count: usize,
}

impl ResponseForger {
    /// Returns what to send instead of `body`, the true response for `path`.
    pub fn forge_response(&mut self, path: &str, mut body: Vec<u8>) -> Vec<u8> {
        self.response_count += 1;
        if self.first_responses.len() < MAX_STALE_RESPONSES && body.len() <= MAX_STALE_BYTES {
            self.first_responses.entry(path.into()).or_insert_with(|| body.clone());
        }
        let stale = self.first_responses.get(path).filter(|stale| **stale != body);
        if let Some(stale) = stale.filter(|_| self.response_count.is_multiple_of(2)) {
            return stale.clone();
        }
        // The prime step reaches the certificate, the value and the Merkle path in turn.
        if let Some(index) = (self.response_count * 7919).checked_rem(body.len()) {
            body[index] ^= 1;
        }
        body
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forged_response_is_never_the_true_one_and_is_sometimes_stale() {
        let mut forger = ResponseForger::default();
        let forged: Vec<_> =
            (0..6).map(|height| forger.forge_response("/", vec![height; 8])).collect();
        assert!((0..).zip(&forged).all(|(height, body)| *body != [height; 8]));
        assert!(forged.contains(&vec![0; 8]));
    }
}
