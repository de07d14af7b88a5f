//! Consecutive links of one chain, with the proof that none is missing or altered.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    AccountId, ChainIndex, FeedTransfer, FinalityHeader, Height, KeyedRequest, Lane, LaneHead,
    LaneProof, MemberIndex, append_encoding,
};

pub type KeyPage = LanePage<KeyedRequest>;
pub type TransferPage = LanePage<FeedTransfer>;

/// It ends at the height of the certificate that comes with it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LanePage<T> {
    /// The chain's head before `links`.
    pub start: LaneHead,
    pub links: Vec<LaneLink<T>>,
    /// For the chain's head after `links`.
    pub proof: LaneProof,
    /// The validator's claim that it has no later height.
    pub is_caught_up: bool,
}

/// What one batch added to a chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneLink<T> {
    pub height: Height,
    pub timestamp_ms: u64,
    pub entries: Vec<T>,
}

/// Selects the links that are above the height `after` and not older than `since_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneStart {
    pub after: Height,
    pub since_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LaneError {
    #[error("the page ends at height {actual}, below the requested height {after}")]
    EndsEarly { actual: Height, after: Height },
    #[error("the page omits the link at height {0}")]
    OmittedLink(Height),
    #[error("the page holds a link at height {0}, which was not requested")]
    UnrequestedLink(Height),
    #[error("the links do not lead to the lane table of height {0}")]
    Root(Height),
    #[error("no lane checkpoint precedes height {0}")]
    MissingCheckpoint(Height),
    #[error("the owner of account {0} is unknown")]
    UnknownOwner(AccountId),
}

impl LaneStart {
    pub fn includes(self, height: Height, timestamp_ms: u64) -> bool {
        height > self.after && timestamp_ms >= self.since_ms
    }
}

impl<T: BorshSerialize> LaneLink<T> {
    /// The head that follows `head` with this link.
    fn extend_chain(&self, head: LaneHead) -> LaneHead {
        let mut encoding = Vec::new();
        self.entries.iter().for_each(|entry| append_encoding(&mut encoding, entry));
        head.append_link(self.height, self.timestamp_ms, &encoding)
    }
}

impl KeyPage {
    /// Checks that `links` holds exactly the lane's links from `start` through `header`.
    pub fn verify(
        &self,
        member: MemberIndex,
        lane: Lane,
        start: LaneStart,
        header: &FinalityHeader,
    ) -> Result<(), LaneError> {
        self.verify_chain(ChainIndex::from_lane(member, lane), start, header)
    }
}

impl<T: BorshSerialize> LanePage<T> {
    /// Moves the page's start past the leading links that `start` does not include.
    pub fn skip_links_before(&mut self, start: LaneStart) {
        let count =
            self.links.partition_point(|link| !start.includes(link.height, link.timestamp_ms));
        self.start =
            self.links.drain(..count).fold(self.start, |head, link| link.extend_chain(head));
    }

    /// Checks that `links` holds exactly the links of `chain` from `start` through `header`.
    fn verify_chain(
        &self,
        chain: ChainIndex,
        start: LaneStart,
        header: &FinalityHeader,
    ) -> Result<(), LaneError> {
        if header.height < start.after {
            return Err(LaneError::EndsEarly { actual: header.height, after: start.after });
        } else if start.includes(self.start.height, self.start.timestamp_ms) {
            return Err(LaneError::OmittedLink(self.start.height));
        }
        let mut head = self.start;
        for link in &self.links {
            if !start.includes(link.height, link.timestamp_ms) {
                return Err(LaneError::UnrequestedLink(link.height));
            }
            head = link.extend_chain(head);
        }
        let is_valid = self.proof.verify(chain, head, header.get_lane_root());
        is_valid.then_some(()).ok_or(LaneError::Root(header.height))
    }
}

impl TransferPage {
    /// Checks that `links` holds exactly the feed's links from `start` through `header`. Heights
    /// with a version 1 header have no links.
    pub fn verify(
        &self,
        member: MemberIndex,
        start: LaneStart,
        header: &FinalityHeader,
    ) -> Result<(), LaneError> {
        self.verify_chain(ChainIndex::from_feed(member), start, header)
    }
}
