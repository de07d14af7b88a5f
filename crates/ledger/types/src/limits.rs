//! Protocol limits. Changing one changes the rules version.

/// Version of every signed or stored format. `docs/formats.md` says how to change a format.
pub const FORMAT_VERSION: u16 = 1;
/// Version of the ledger rules.
pub const RULES_VERSION: u16 = 1;
/// Membership epoch. Membership is fixed at genesis, so there is one.
pub const EPOCH: u32 = 0;

pub const MAX_MEMBERS: usize = 1024;
/// Bound on the genesis account count plus the sum of all quotas.
pub const MAX_ACCOUNTS: u32 = 1 << 28;
pub const MAX_SUPPLY: u64 = (1 << 63) - 1;
/// Heights are below this bound: 3,400 years at 10 batches a second.
pub const MAX_HEIGHT: u64 = 1 << 40;

pub const MAX_REQUEST_OPERATIONS: usize = 1024;
pub const MAX_REQUEST_CALLS: usize = 1024;
pub const MAX_ANNOTATION_BYTES: usize = 32;
pub const MAX_BATCH_OPERATIONS: usize = 16_384;
/// A request expires at most this long after the timestamp of the batch that includes it.
pub const MAX_EXPIRY_MS: u64 = 120_000;
/// A validator does not vote for a timestamp further ahead of its own clock.
pub const MAX_CLOCK_DRIFT_MS: u64 = 2_000;
/// Bound on the bytes of a batch proof, checked before any other work on it.
pub const MAX_PROOF_BYTES: usize = 1 << 20;
/// Bound on the encoding of a signed request: the envelope, and 1,024 transfers of 26 bytes, each
/// with a call of 55 bytes and a text reference of 146.
pub const MAX_REQUEST_BYTES: usize = 228 << 10;
/// Bound on the encodings of a batch's request extensions, so that it fits in a peer message.
pub const MAX_BATCH_EXTENSION_BYTES: usize = 768 << 10;
/// As for `Max35Text` in ISO 20022.
pub const MAX_REFERENCE_CHARACTERS: usize = 35;
/// Voters hold the idempotency keys of the batches that are at most this much older than the last.
pub const KEY_WINDOW_MS: u64 = 10_000;
/// Bound on one peer message. The largest holds a batch of one-transfer requests and its proof.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// A validator does not vote for a batch further above its finalized height.
pub const MAX_UNFINALIZED_BATCHES: u64 = 64;
/// A validator does not vote for more unproved batches than the reference prover needs this long for.
pub const MAX_UNPROVED_WORK_MS: u64 = 2000;
/// A message that got no answer is sent again after this long.
pub const RETRY_INTERVAL_MS: u64 = 250;
/// Bound on the entries in one JSON page of a statement or feed.
pub const MAX_PAGE_ENTRIES: usize = 1000;
