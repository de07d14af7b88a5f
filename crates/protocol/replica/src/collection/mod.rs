//! Site collectors (rule F5): a voter's and a collector's side. The leader's is `leader::collectors`.
//!
//! The leader divides the validators into parts, and names collectors for each. They exchange the sums
//! of their parts' votes, so each forms a certificate after one crossing of the wide area. A certificate
//! is verified whoever has formed it, so a faulty collector can only delay one.

mod plan;
mod router;
mod sums;

pub use plan::{CollectorPlan, MAX_COLLECTORS_PER_PART, MAX_PART_COUNT, Part};
pub use router::VoteRouter;
pub use sums::{PartialVoteSets, SumTimer, VoteSums};
