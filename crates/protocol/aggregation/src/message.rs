//! Wire formats. Links authenticate the sender and proofs are self-evident, so nothing is signed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

/// A point on the line to prove. The [`Verifier`](crate::Verifier) maps it to a checkpoint.
pub type Position = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub start: Position,
    pub end: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    pub span: Span,
    pub bytes: Arc<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender is about to prove this span.
    Claim(Span),
    /// The sender serves a proof of this span.
    Announcement(Span),
    /// Asks for announcements of aggregates that end after this position.
    Subscription(Position),
    /// Asks for an announced proof. The response to a request for an aggregate may be a longer one.
    Request(Span),
    Response(RangeProof),
}

impl Span {
    pub fn from_origin(end: Position) -> Self {
        Self { start: 0, end }
    }

    pub fn is_aggregate(self) -> bool {
        self.start == 0
    }
}
