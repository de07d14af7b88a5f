//! What colluding validators agree on before they start.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use silverbrook_types::{GenesisRoot, Request, SignedRequest, SignerSet};

#[derive(Clone)]
pub struct Coalition {
    pub validators: SignerSet,
    pub parameters: Parameters,
    /// Signs with the transfer key of this validator's own member.
    pub sign_request: Arc<dyn Fn(Request, GenesisRoot) -> SignedRequest + Send + Sync>,
    /// The members sign no request from this Unix time on, so that a simulation can end.
    pub last_request_unix_ms: u64,
}

macro_rules! define_parameters {
    ($($(#[$documentation:meta])* $name:ident: $candidates:expr,)*) => {
        /// One value for each choice that the protocol leaves open. 0 is always the honest choice.
        /// The text form is `name=value,...`, and omits zeros.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Parameters {
            $($(#[$documentation])* pub $name: u64,)*
        }

        impl Parameters {
            /// Each parameter's name, its value, and the values other than 0 that a search tries.
            pub fn list_fields(&mut self) -> Vec<(&'static str, &mut u64, &'static [u64])> {
                vec![$((stringify!($name), &mut self.$name, &$candidates),)*]
            }
        }
    };
}

define_parameters! {
    /// A colluding leader ignores each request of an honest member for this long.
    request_delay_ms: [200, 400, 550, 700, 850, 1000],
    /// Its victims are this share of the members, from index 0.
    victim_percent: [1, 10, 30, 100],
    /// It ignores their requests for this much longer.
    victim_delay_ms: [150, 400, 900, 3000, 60_000],
    /// It sends whoever forwards such a request a batch with it, which it never proposes.
    sends_decoy_batches: [1],
    /// It cuts batches at this interval, whatever aggregation needs.
    batch_interval_ms: [5, 30],
    /// It asks for the timeouts that start its term this late.
    entry_delay_ms: [400, 850, 1800],
    proposal_delay_ms: [40, 100, 200, 400, 850, 1800],
    proof_broadcast_delay_ms: [100, 200, 350, 600, 850, 1800],
    certificate_delay_ms: [100, 200, 350, 600, 850, 1800],
    /// It sends nothing to this share of the honest validators.
    excluded_percent: [10, 25, 45, 70],
    /// It has random colluders sign the proofs, so that they appear to be the provers.
    reassigns_proof_signers: [1],
    /// For each height, it has honest relays spread too few shards of a payload of this size.
    undecodable_kilobytes: [400, 1200, 4000],
    /// After leading this long it orders on, but leaves all proofs to its successor.
    stall_after_ms: [1, 2000, 6000],
    /// It does not resign, although its own delays make its replica find its link lossy.
    withholds_resignation: [1],
    /// Colluders answer no pull and serve no history.
    withholds_answers: [1],
    /// They publish the fastest warm prover, and this leader timeout and batch interval.
    claimed_timeout_ms: [1, 60_000],
    /// They publish this time for a check of a proof, so that more honest validators trail.
    claimed_check_ms: [1],
    /// Under an honest leader, each delivers this many proofs on time...
    undelayed_proof_count: [1, 3, 10],
    /// ...and the others this late.
    prover_delay_ms: [40, 100, 300, 60_000],
    /// They claim at once to have completed a withdrawn assignment.
    sends_false_completions: [1],
    /// They send an honest leader proofs that name a batch of its chain and another height.
    sends_mismatched_proofs: [1],
    /// Under an honest leader, they do not vote.
    withholds_votes: [1],
    /// They relay no shards.
    withholds_shards: [1],
    /// They report loss to every honest leader.
    reports_loss: [1],
    /// They complain about every honest leader.
    complains: [1],
    /// The operations per second that their members together forward to a colluding leader...
    own_filler_rate: [10_000, 40_000, 110_000],
    /// ...and to an honest one.
    filler_rate: [10_000, 40_000, 110_000],
    /// Each keeps this many requests that are not valid yet in an honest leader's queue, and
    /// replaces small ones by large ones.
    premature_request_count: [2, 64],
    /// Each sends an honest leader's followers different reports of this many operations...
    report_operation_count: [1, 30, 300, 1024],
    /// ...except for this share of the colluders, whose reports have one operation.
    small_report_percent: [20, 50],
    /// Each sends its reports only to this many random followers, too few to end each other's watches.
    report_recipient_count: [2, 10],
    /// Each sends one report to all but the leader, so that a quorum could complain of it.
    sends_equal_reports: [1],
    /// Each forwards this many expired requests of the largest size per second to every honest validator.
    expired_forward_rate: [4, 16],
    /// They name reports of every validator to an honest leader, which none has sent.
    sends_false_notices: [1],
    /// A collector among them sends certificates and proposals only to the honest leader and to colluders.
    certifies_only_to_leader: [1],
    /// Under an honest leader they do not vote, and a collector among them omits one voter in this many.
    omitted_voter_period: [2, 4],
    /// Under an honest leader they do not vote, and a collector among them sends invalid sums.
    sends_invalid_sums: [1],
    /// Under an honest leader they do not vote, and a collector among them sends its sums and certificates this late.
    sum_delay_ms: [100, 200, 300],
    /// A collector among them sends an honest leader the requests of its part this late.
    merge_delay_ms: [100, 200, 400, 60_000],
    /// A collector among them repeats an old QC to an honest leader with each sum, as if it had formed one.
    repeats_certificates: [1],
    /// As a leader, it names one honest collector for all validators, and its successor in all other parts.
    repeats_collectors: [1],
    /// Each tells this many honest validators per tick that it holds the proofs of all heights.
    false_proved_height_count: [1, 8],
    /// They all pull from one honest voter at a time, for this long each.
    pull_flood_ms: [1000, 4000],

    /// A colluding leader certifies a branch of this many batches in one round, without proofs.
    branch_batch_count: [],
    /// This many of the last batches of the branch are full. The others are empty.
    branch_full_batch_count: [],
    /// It sends the branch to exactly a quorum, which includes all colluders.
    branch_reaches_only_quorum: [],
    /// It resigns this long after it has proposed the branch.
    branch_resignation_ms: [],
    /// It sends each batch to every validator as an `Assignment`, and does not broadcast it.
    assigns_all_validators: [],
    /// Its Unix time stops at the onset, so each of its batches is 1 ms after the previous one.
    freezes_timestamps: [],
    /// It ignores this many consecutive requests of a victim, each for `STAGGER_STEP_MS` longer than
    /// the previous one.
    staggered_request_count: [],
    /// A colluder that receives complaints against an honest leader never lets them lapse.
    retains_complaints: [],
    /// Their statuses show only the finality certificates of heights that are a multiple of this.
    shown_certificate_period: [],
}

impl Parameters {
    /// The strategy with the longest lasting delay of those simulated at 400 validators.
    pub fn get_worst() -> Self {
        Self {
            request_delay_ms: 550,
            certificate_delay_ms: 200,
            excluded_percent: 25,
            withholds_resignation: 1,
            withholds_answers: 1,
            claimed_timeout_ms: 60_000,
            undelayed_proof_count: 1,
            prover_delay_ms: 60_000,
            withholds_votes: 1,
            withholds_shards: 1,
            reports_loss: 1,
            complains: 1,
            ..Self::default()
        }
    }
}

impl FromStr for Parameters {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut parameters = Self::default();
        let mut fields = parameters.list_fields();
        let names = fields.iter().map(|(name, ..)| *name).collect::<Vec<_>>().join(", ");
        for assignment in text.split_terminator(',') {
            let parsed = assignment.split_once('=').and_then(|(name, value)| {
                Some((fields.iter_mut().find(|field| field.0 == name)?, value.parse::<u32>().ok()?))
            });
            let (field, value) = parsed.ok_or_else(|| {
                format!("found {assignment}, expected NAME=NUMBER with a NAME among {names}")
            })?;
            *field.1 = value.into();
        }
        Ok(parameters)
    }
}

impl fmt::Display for Parameters {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parameters = *self;
        let fields = parameters.list_fields().into_iter().filter(|(_, value, _)| **value > 0);
        let assignments: Vec<_> =
            fields.map(|(name, value, _)| format!("{name}={value}")).collect();
        formatter.write_str(&assignments.join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_round_trips_and_rejects_unknown_names() {
        assert_eq!(Parameters::get_worst().to_string().parse(), Ok(Parameters::get_worst()));
        for text in ["delay=1", "complains", "complains=-1"] {
            assert!(text.parse::<Parameters>().unwrap_err().contains("request_delay_ms"));
        }
    }
}
