//! The coding of one payload, as values that the caller can run on another thread.

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_memo::memoize;
use silverbrook_types::{Committee, Digest, Signed, ValidatorIndex, ValidatorSigner};

use crate::coding::Code;
use crate::{Audience, BroadcastError, BroadcastMessage, Delegation, Shard, ShardHeader, Topic};

/// A payload with its recipients, before it is coded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutgoingPayload {
    pub(crate) topic: Topic,
    pub(crate) payload: Vec<u8>,
    pub(crate) route: Route,
    pub(crate) delegation: Option<Signed<Delegation>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Direct(Vec<ValidatorIndex>),
    Coded { code: Code, relays: Vec<ValidatorIndex>, audiences: Vec<Audience> },
}

/// A payload that has arrived, before it is decoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IncomingPayload(pub(crate) Parts);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Parts {
    Whole(Arc<Vec<u8>>),
    /// `code.original_count` shards that are verified against `root`.
    Shards {
        root: Digest,
        length: usize,
        code: Code,
        shards: BTreeMap<usize, Arc<Vec<u8>>>,
    },
}

impl OutgoingPayload {
    /// The messages that `origin` sends, each with its recipients.
    pub fn create_messages(
        self,
        committee: &Committee,
        origin: ValidatorIndex,
        signer: &dyn ValidatorSigner,
    ) -> Vec<(Vec<ValidatorIndex>, BroadcastMessage)> {
        let Self { topic, payload, route, delegation } = self;
        let (code, relays, audiences) = match route {
            Route::Direct(to) => {
                let message = match delegation {
                    Some(delegation) => BroadcastMessage::Delegated { delegation, payload },
                    None => BroadcastMessage::Direct { topic, payload },
                };
                return vec![(to, message)];
            }
            Route::Coded { code, relays, audiences } => (code, relays, audiences),
        };
        let (shards, tree) = code.encode_payload(&payload);
        let (payload_length, root) = (payload.len() as u32, tree.root());
        let header = ShardHeader { topic, payload_length, root, relays, audiences, delegation };
        let header = Signed::new(header, committee.domain(), origin, signer);
        let create_message = |(index, data)| {
            let shard = Shard { header: header.clone(), path: tree.get_path(index), data };
            (vec![header.value.relays[index]], BroadcastMessage::Shard(shard))
        };
        shards.into_iter().map(Arc::new).enumerate().map(create_message).collect()
    }
}

impl IncomingPayload {
    /// The length of the decoded payload.
    pub fn count_bytes(&self) -> usize {
        match &self.0 {
            Parts::Whole(payload) => payload.len(),
            Parts::Shards { length, .. } => *length,
        }
    }

    /// An error is the fault of the origin of `topic`.
    pub fn decode(self, topic: Topic) -> Result<Arc<Vec<u8>>, BroadcastError> {
        match self.0 {
            Parts::Whole(payload) => Ok(payload),
            // Shards of no one payload may decode to any result, so also to that of another validator.
            Parts::Shards { root, length, code, shards } => {
                let decode = || code.decode_payload(shards, length).map(Arc::new);
                memoize(topic.height.0, &(topic, length, root), decode)
                    .ok_or(BroadcastError::Encoding)
            }
        }
    }
}
