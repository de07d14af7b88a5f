//! The restart of a halted ledger reuses height numbers, so a height identifies a header only together
//! with the restarts behind it.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_crypto::define_bytes;

use crate::{Digest, Epoch, EpochHistory, Height};

/// Bounds the size of a stored height and of a cursor. Between timelines that share none of their
/// last restarts, [`Timeline::find_common_height`] may return a lower height than the exact one.
const MAX_LISTED_RESTARTS: usize = 4;

define_bytes!(
    /// Identifies a restart and all earlier ones in a signed request.
    TimelineId[16]
);

/// The last restarts behind a height, newest first. Store it with every height that outlasts a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Timeline([Option<Fork>; MAX_LISTED_RESTARTS]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Fork {
    /// Identifies the restart and all earlier ones.
    id: u64,
    /// No height through this one has changed. In the oldest entry, that covers the unlisted restarts too.
    unchanged_height: Height,
}

/// A height with the timeline on which it was read. Its text is `HEIGHT` before the first restart, so a
/// bare height of an earlier release counts as preceding every restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Display)]
#[display("{height}{timeline}")]
pub struct TimelineHeight {
    pub height: Height,
    pub timeline: Timeline,
}

/// How a stored timeline relates to the one that its reader knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommonHeight {
    /// The timelines are equal.
    All,
    /// Only the heights through this one are the same on both.
    Through(Height),
    /// The stored timeline continues the known one, so the reader lacks a restart.
    UnknownRestart,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected at most {MAX_LISTED_RESTARTS} restarts of the form .HEIGHT_ID")]
pub struct TimelineError;

impl Timeline {
    /// The timeline after the restart `restart_digest`, which kept the heights through `unchanged_height`.
    #[must_use]
    pub fn append_restart(self, restart_digest: Digest, unchanged_height: Height) -> Self {
        let digest = Digest::compute("timeline", &(self.0[0].map(|fork| fork.id), restart_digest));
        let id = u64::from_be_bytes(std::array::from_fn(|index| digest.0[index]));
        let mut forks = self.0;
        forks.rotate_right(1);
        if let (Some(unlisted), Some(oldest)) = (forks[0], &mut forks[MAX_LISTED_RESTARTS - 1]) {
            oldest.unchanged_height = oldest.unchanged_height.min(unlisted.unchanged_height);
        }
        forks[0] = Some(Fork { id, unchanged_height });
        Self(forks)
    }

    pub(crate) fn compute_id(&self) -> TimelineId {
        TimelineId(Digest::compute("timeline id", self).truncate())
    }

    /// Compares this stored timeline with `known`. Either may have restarts that the other lacks,
    /// because a restart from an older or newer backup replaces an earlier restart.
    pub fn find_common_height(&self, known: &Self) -> CommonHeight {
        let shared =
            self.iterate_forks().find(|own| known.iterate_forks().any(|it| it.id == own.id));
        let find_lowest_height = |timeline: &Self| {
            let is_unshared = |fork: &Fork| shared.is_none_or(|shared| shared.id != fork.id);
            timeline.iterate_forks().take_while(is_unshared).map(|fork| fork.unchanged_height).min()
        };
        match (find_lowest_height(self), find_lowest_height(known)) {
            (None, None) => CommonHeight::All,
            (Some(_), None) => CommonHeight::UnknownRestart,
            (own, Some(height)) => CommonHeight::Through(own.unwrap_or(height).min(height)),
        }
    }

    fn iterate_forks(&self) -> impl Iterator<Item = Fork> {
        self.0.into_iter().flatten()
    }
}

impl TimelineHeight {
    /// The greatest height, up to this one, through which `known` has the same history. `None` if `known`
    /// lacks a restart of this timeline, so that the reader must first fetch the epochs.
    pub fn find_kept_height(&self, known: &Timeline) -> Option<Height> {
        match self.timeline.find_common_height(known) {
            CommonHeight::All => Some(self.height),
            CommonHeight::Through(height) => Some(height.min(self.height)),
            CommonHeight::UnknownRestart => None,
        }
    }
}

impl FromStr for TimelineHeight {
    type Err = TimelineError;

    fn from_str(text: &str) -> Result<Self, TimelineError> {
        let (height, timeline) = text.split_at(text.find('.').unwrap_or(text.len()));
        Ok(Self { height: height.parse().map_err(|_| TimelineError)?, timeline: timeline.parse()? })
    }
}

impl EpochHistory {
    pub fn get_timeline(&self) -> Timeline {
        self.get_latest().timeline
    }

    /// The timeline of `epoch`, or of the latest one if `epoch` is unknown.
    pub fn get_timeline_at(&self, epoch: Epoch) -> Timeline {
        self.get_epoch(epoch).map_or_else(|_| self.get_timeline(), |state| state.timeline)
    }
}

/// Empty before the first restart. The text needs no escaping in a URL or a shell.
impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iterate_forks()
            .try_for_each(|fork| write!(formatter, ".{}_{:016x}", fork.unchanged_height, fork.id))
    }
}

impl FromStr for Timeline {
    type Err = TimelineError;

    fn from_str(text: &str) -> Result<Self, TimelineError> {
        let parse_fork = |text: &str| {
            let (height, id) = text.split_once('_').filter(|(_, id)| id.len() == 16)?;
            Some(Fork {
                id: u64::from_str_radix(id, 16).ok()?,
                unchanged_height: height.parse().ok()?,
            })
        };
        let (mut forks, mut parts) = (Self::default().0, text.split('.'));
        parts.next().filter(|prefix| prefix.is_empty()).ok_or(TimelineError)?;
        for (index, part) in parts.enumerate() {
            *forks.get_mut(index).ok_or(TimelineError)? =
                Some(parse_fork(part).ok_or(TimelineError)?);
        }
        Ok(Self(forks))
    }
}
