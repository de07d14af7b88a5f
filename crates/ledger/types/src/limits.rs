//! Protocol limits. Changing one changes the rules version.

/// Version of every signed or stored format. `crates/ledger/types/README.md` says how to change a format.
pub const FORMAT_VERSION: u16 = 1;
/// The latest version of the ledger rules. Each epoch names its own.
pub const RULES_VERSION: u16 = 3;
/// Rules that only a test build of the validator accepts, to test the switch to a later version.
pub const TEST_RULES_VERSION: u16 = 1000;
/// Their only difference, in place of `MAX_REQUEST_OPERATIONS`.
pub const TEST_RULES_REQUEST_OPERATIONS: usize = 2;
/// The `proof_parameters` of circuit 1.
pub const CIRCUIT_1_PARAMETERS: crate::Digest = crate::Digest([
    0xa0, 0xf0, 0x88, 0x75, 0x54, 0xe3, 0x52, 0xec, 0xbd, 0xf9, 0x75, 0x6f, 0x32, 0x3b, 0x6a, 0xec,
    0x81, 0xeb, 0x42, 0xff, 0x86, 0x4f, 0x86, 0x59, 0x53, 0xc8, 0x16, 0x68, 0x76, 0xa1, 0xdb, 0xf6,
]);

/// The `proof_parameters` of circuit 2 on a ledger that started on circuit 1.
pub const BRIDGED_PARAMETERS: crate::Digest = crate::Digest([
    0xb2, 0xd2, 0xc7, 0x88, 0x49, 0x5f, 0x47, 0x54, 0x26, 0xee, 0x6c, 0x82, 0xbd, 0xb1, 0x83, 0x19,
    0x06, 0xf2, 0xe1, 0x1b, 0xc0, 0xaf, 0x74, 0x23, 0xf7, 0x1d, 0x65, 0x71, 0xf7, 0xfe, 0xe1, 0x13,
]);

/// Bound on all members that a ledger ever has, removed ones included.
pub const MAX_MEMBERS: usize = 1024;
/// Bound on the name of a member that joins after genesis.
pub const MAX_NAME_BYTES: usize = 200;
pub const MAX_CHANGE_ACTIONS: usize = 128;
/// A seal is at least this long after the previous one, so that ordering goes on between them.
pub const MIN_EPOCH_MS: u64 = 1000;
/// From the seal in which a quorum replaces an admin key until that key can be installed.
pub const ADMIN_KEY_NOTICE_MS: u64 = 7 * 24 * 3_600_000;
/// Bound on the epoch chain in a proof file: about 70,000 key rotations.
pub const MAX_SEAL_CHAIN_BYTES: usize = 63 << 20;
/// Bound on a page of the epoch chain that has more than one seal.
pub const MAX_SEAL_PAGE_BYTES: usize = 1 << 20;
/// Bound on the discarded seals that one restart keeps: about 1,200 key rotations.
pub const MAX_KEPT_SEAL_BYTES: usize = 1 << 20;
/// Bound on the nesting of restarts in the seals that a restart keeps.
pub const MAX_KEPT_RESTART_DEPTH: usize = 8;
/// Bound on the genesis account count plus the sum of all quotas.
pub const MAX_ACCOUNTS: u32 = 1 << 28;
pub const MAX_SUPPLY: u64 = (1 << 63) - 1;
/// Heights are below this bound: 3,400 years at 10 batches a second.
pub const MAX_HEIGHT: u64 = 1 << 40;
/// The round of a batch is below this bound, so that every JSON reader represents it exactly.
pub const MAX_ROUND: u64 = 1 << 53;

pub const MAX_REQUEST_OPERATIONS: usize = 1024;
pub const MAX_REQUEST_CALLS: usize = 1024;
pub const MAX_ANNOTATION_BYTES: usize = 32;
pub const MAX_BATCH_OPERATIONS: usize = 16_384;
/// Bound on the live grants that one member has given.
pub const MAX_MEMBER_GRANTS: usize = 256;
/// A grant expires at most this long after the batch that creates or renews it.
pub const MAX_GRANT_LIFETIME_MS: u64 = 400 * 24 * 3_600_000;
/// A request expires at most this long after the timestamp of the batch that includes it.
pub const MAX_EXPIRY_MS: u64 = 120_000;
/// A validator does not vote for a timestamp further ahead of its own clock.
pub const MAX_CLOCK_DRIFT_MS: u64 = 2_000;
/// Bound on the bytes of a batch proof, checked before any other work on it.
pub const MAX_PROOF_BYTES: usize = 1 << 20;
/// Bound on the encoding of a signed request: the envelope, and 1,024 delegated transfers of 42 bytes,
/// each with a call of 55 bytes and a text reference of 146.
pub const MAX_REQUEST_BYTES: usize = 244 << 10;
/// Bound on the encodings of a batch's request extensions, so that it fits in a peer message.
pub const MAX_BATCH_EXTENSION_BYTES: usize = 768 << 10;
/// The bytes of a request's extension that take as much of a batch as one operation.
pub const EXTENSION_BYTES_PER_COST: usize = MAX_BATCH_EXTENSION_BYTES / MAX_BATCH_OPERATIONS;
/// A request's envelope and signature cost as many bytes as this many transfers.
pub const REQUEST_COST: usize = 4;
/// Bound on the UTF-8 encoding of a text reference.
pub const MAX_REFERENCE_BYTES: usize = 140;
/// The further bound of rules version 1.
pub const RULES_1_REFERENCE_CHARACTERS: usize = 35;
/// Voters hold the idempotency keys of the batches that are at most this much older than the last.
pub const KEY_WINDOW_MS: u64 = 10_000;
/// Bound on one peer message. The largest holds a batch of one-transfer requests and its proof.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// A validator does not vote for a batch further above its durable finalized height.
pub const MAX_UNFINALIZED_BATCHES: u64 = 64;
/// Bound on the groups of a timeout certificate, each of which costs its verifier a pairing.
pub const MAX_TIMEOUT_GROUPS: usize = 4;
/// A message that got no answer is sent again after this long.
pub const RETRY_INTERVAL_MS: u64 = 250;
/// Bound on the entries in one JSON page of a statement or feed.
pub const MAX_PAGE_ENTRIES: usize = 1000;
