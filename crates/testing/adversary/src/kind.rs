//! The catalogue of strategies.

use std::fmt;

use clap::ValueEnum;
use clap::builder::PossibleValue;
use serde::{Deserialize, Serialize};
use silverbrook_types::ValidatorIndex;

use crate::Coalition;
use crate::attacker::Attacker;
use crate::strategies::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Sends proofs that fail only at their last check, when asked to prove and when not.
    JunkProofs,
    /// Sends valid proofs of other statements.
    ForeignProofs,
    /// Proposes two blocks per round, and votes for every block.
    Equivocate,
    /// Announces blocks, but sends no batch, proof, vote, shard or answer.
    Withhold,
    /// Sends votes with invalid signatures.
    BadVotes,
    /// Omits the requests of every fourth member.
    Censor,
    /// Orders only the largest requests and those reported as overdue.
    Starve,
    /// Delays its proposals and certificates, but stays within the leader timeout.
    SlowLeader,
    /// Delays its proofs until shortly before or after their deadline.
    SlowProver,
    /// Gives clients corrupt or stale answers.
    LyingReads,
    /// Never completes a proof.
    SilentProver,
    /// Keeps its proofs from one validator, withholds finality votes, and always complains.
    SplitProofs,
    /// Relays no shards.
    SilentRelay,
    /// Collects votes, but sends no finality or term certificate.
    SilentCollector,
    /// Sends each message to only some of its recipients.
    Selective,
    /// Signs shards that encode no payload, and corrupts the shards that it relays.
    InconsistentShards,
    /// Stays honest until it holds a role in its own time slot, and then falls silent.
    Sleeper,
    /// Sends votes for future rounds, terms and heights, and every kind of query.
    Flood,
    /// Reports false heights, and serves false history, bundles and snapshots.
    FalseHeights,
    /// Forwards and proposes requests that are already finalized.
    Replay,
    /// Proposes timestamps in the future or in the past.
    BadTimestamps,
    /// Keeps its links open, but reads nothing.
    StopReading,
    /// Changes random bytes of its messages, and signs them again.
    Mutate,
    /// Each validator takes one of the kinds above, by its index.
    Mixed,
    /// Proposes a tip that does not exist, or holds its ordering certificates back.
    BadPipelining,
    /// Fills its links with small junk broadcasts, which never justify a ban.
    SmallJunk,
    /// Fills its links with corrupt copies of a shard that it has relayed for another origin.
    JunkShards,
    /// All faulty validators follow one strategy, as leaders, provers, relays, aggregators and members.
    Colluding,
    /// Sends its proofs to the leader, but does not broadcast those that the leader delegates.
    SilentDelegate,
    /// Gives some validators a second branch of pipelined blocks.
    SplitPipeline,
    /// Omits, adds or misnumbers a denial. It needs requests that are made for it, so the simulator,
    /// which draws from `value_variants`, does not select it.
    #[value(skip)]
    FalseVerdicts,
}

const FALSE_VERDICTS_NAME: &str = "false-verdicts";

impl Kind {
    /// The names that `--byzantine` accepts.
    pub fn list_values() -> impl Iterator<Item = PossibleValue> {
        let last =
            PossibleValue::new(FALSE_VERDICTS_NAME).help("Omits, adds or misnumbers a denial");
        Self::value_variants().iter().filter_map(Self::to_possible_value).chain([last])
    }

    pub fn parse_name(name: &str) -> Result<Self, String> {
        match name {
            FALSE_VERDICTS_NAME => Ok(Self::FalseVerdicts),
            _ => Self::from_str(name, false),
        }
    }

    /// The kind that `validator` follows, which is never `Mixed`.
    pub fn resolve(self, validator: ValidatorIndex) -> Self {
        let kinds = Self::value_variants();
        // A step that is coprime to the count gives neighbours unrelated kinds.
        if self == Self::Mixed {
            kinds[validator.as_usize() * 13 % Self::Mixed as usize]
        } else {
            self
        }
    }

    pub(crate) fn create_strategy(
        self,
        attacker: &mut Attacker,
        coalition: Coalition,
    ) -> Box<dyn Strategy> {
        match self {
            Self::JunkProofs => Box::<junk_proofs::JunkProofs>::default(),
            Self::ForeignProofs => Box::new(foreign_proofs::ForeignProofs),
            Self::Equivocate => Box::<equivocate::Equivocate>::default(),
            Self::Withhold => Box::new(withhold::Withhold),
            Self::BadVotes => Box::new(bad_votes::BadVotes),
            Self::Censor => Box::new(censor::Censor),
            Self::Starve => Box::new(starve::Starve),
            Self::SlowLeader => Box::new(slow_leader::SlowLeader),
            Self::SlowProver => Box::new(slow_prover::SlowProver),
            Self::LyingReads => Box::new(lying_reads::LyingReads),
            Self::SilentProver => Box::new(silent_prover::SilentProver),
            Self::SilentDelegate => Box::new(silent_delegate::SilentDelegate),
            Self::SplitProofs => Box::<split_proofs::SplitProofs>::default(),
            Self::SilentRelay => Box::new(silent_relay::SilentRelay),
            Self::SilentCollector => Box::new(silent_collector::SilentCollector),
            Self::Selective => Box::new(selective::Selective),
            Self::InconsistentShards => Box::<inconsistent_shards::InconsistentShards>::default(),
            Self::Sleeper => Box::<sleeper::Sleeper>::default(),
            Self::Flood => Box::new(flood::Flood),
            Self::FalseHeights => Box::new(false_heights::FalseHeights),
            Self::FalseVerdicts => Box::new(false_verdicts::FalseVerdicts),
            Self::Replay => Box::<replay::Replay>::default(),
            Self::BadTimestamps => Box::new(bad_timestamps::BadTimestamps),
            Self::StopReading => Box::new(stop_reading::StopReading),
            Self::Mutate => Box::new(mutate::Mutate),
            Self::BadPipelining => Box::new(bad_pipelining::BadPipelining),
            Self::SplitPipeline => Box::<split_pipeline::SplitPipeline>::default(),
            Self::SmallJunk => Box::new(small_junk::SmallJunk),
            Self::JunkShards => Box::<junk_shards::JunkShards>::default(),
            Self::Colluding => Box::new(colluding::Colluding::new(attacker, coalition)),
            Self::Mixed => {
                self.resolve(attacker.context.index).create_strategy(attacker, coalition)
            }
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = self.to_possible_value();
        formatter.write_str(value.as_ref().map_or(FALSE_VERDICTS_NAME, PossibleValue::get_name))
    }
}
