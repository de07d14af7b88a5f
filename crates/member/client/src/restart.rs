//! Ties local data to the present history. The restart of a halted ledger may discard finalized
//! heights, and then finalize other contents at the same heights.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    CommonHeight, Digest, Epoch, EpochHistory, FinalityHeader, Height, Timeline,
};

use crate::{Client, ClientError};

/// Takes the place of the epoch number of format version 4, where a timeline follows.
const TIMELINE_MARKER: Epoch = Epoch(u32::MAX);

/// Two histories may have epochs of one number, but not of one id. Store the id of a header's epoch
/// with everything that is derived from the heights through that header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochId {
    pub number: Epoch,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Origin {
    Timeline(Timeline),
    /// Format version 4 stored only [`compute_start_digest`].
    StartDigest(Digest),
}

/// A verified height, with the data that shows whether a later restart keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeightRecord {
    pub height: Height,
    pub timeline: Timeline,
    pub header_digest: Option<Digest>,
}

impl HeightRecord {
    pub fn from_header(epochs: &EpochHistory, header: &FinalityHeader) -> Self {
        let (timeline, digest) = (epochs.get_timeline_at(header.epoch), header.compute_digest());
        Self { height: header.height, timeline, header_digest: Some(digest) }
    }

    /// If a restart in `epochs` may have discarded this height, the last height that is unchanged.
    pub fn find_discarding_restart(&self, epochs: &EpochHistory) -> Option<Height> {
        let certifying_epoch = self.header_digest.and_then(|it| find_certifying_epoch(epochs, it));
        let timeline =
            certifying_epoch.map_or(self.timeline, |epoch| epochs.get_timeline_at(epoch));
        match timeline.find_common_height(&epochs.get_timeline()) {
            CommonHeight::Through(height) => Some(height).filter(|&height| height < self.height),
            CommonHeight::All | CommonHeight::UnknownRestart => None,
        }
    }
}

impl EpochId {
    /// `None` if `epochs` has not reached `number`.
    pub fn find(epochs: &EpochHistory, number: Epoch) -> Option<Self> {
        Some(Self { number, origin: Origin::Timeline(epochs.get_epoch(number).ok()?.timeline) })
    }

    /// That of the epoch of `header`, or of the epoch after the restart that has certified it.
    pub fn from_header(epochs: &EpochHistory, header: &FinalityHeader) -> Option<Self> {
        let certifying_epoch = find_certifying_epoch(epochs, header.compute_digest());
        Self::find(epochs, certifying_epoch.unwrap_or(header.epoch))
    }

    pub fn is_in(&self, epochs: &EpochHistory) -> bool {
        epochs
            .get_epoch(self.number)
            .is_ok_and(|state| Some(state.timeline) == self.find_timeline(epochs))
    }

    /// `None` for an id of format version 4 that is not in `epochs`.
    pub fn find_timeline(&self, epochs: &EpochHistory) -> Option<Timeline> {
        match self.origin {
            Origin::Timeline(timeline) => Some(timeline),
            Origin::StartDigest(digest) => (compute_start_digest(epochs, self.number)? == digest)
                .then(|| epochs.get_timeline_at(self.number)),
        }
    }
}

impl BorshSerialize for EpochId {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.origin {
            Origin::Timeline(timeline) => {
                (TIMELINE_MARKER, self.number, timeline).serialize(writer)
            }
            Origin::StartDigest(digest) => (self.number, digest).serialize(writer),
        }
    }
}

impl BorshDeserialize for EpochId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match Epoch::deserialize_reader(reader)? {
            TIMELINE_MARKER => Self {
                number: Epoch::deserialize_reader(reader)?,
                origin: Origin::Timeline(Timeline::deserialize_reader(reader)?),
            },
            number => {
                Self { number, origin: Origin::StartDigest(Digest::deserialize_reader(reader)?) }
            }
        })
    }
}

/// The height above which data that was read through the epoch `stored` may not be on the history of
/// `epochs`. Data without an id counts as read in epoch 0.
///
/// Also `None` if `epochs` may only be behind. [`Client::confirm_fork_height`] decides that.
pub fn find_fork_height(epochs: &EpochHistory, stored: Option<EpochId>) -> Option<Height> {
    let timeline = stored.map_or(Some(Timeline::default()), |stored| stored.find_timeline(epochs));
    match timeline.map(|timeline| timeline.find_common_height(&epochs.get_timeline())) {
        Some(CommonHeight::Through(height)) => Some(height),
        Some(CommonHeight::All | CommonHeight::UnknownRestart) => None,
        None => epochs.get_epoch(stored?.number).ok().map(|_| Height(0)),
    }
}

impl Client {
    /// A height that this process has verified, if a restart has discarded it since. What was read
    /// through this client may then be of either timeline.
    pub fn find_discarded_height(&self) -> Option<Height> {
        let (epochs, discarded) = (self.epochs(), &self.shared.discarded_height);
        if let Some(header) = self.get_highest_header()
            && epochs.get_timeline_at(header.epoch) != epochs.get_timeline()
            && HeightRecord::from_header(epochs, &header).find_discarding_restart(epochs).is_some()
        {
            discarded.get_or_init(|| header.height);
        }
        discarded.get().copied()
    }

    /// After a restart, drops a height that was only passed to [`Self::raise_verified_height`]. Returns
    /// `false`, and keeps it, if this process has itself read a discarded height.
    pub fn try_adopt_restart(&self) -> bool {
        let restarts = self.epochs().list_restarts();
        let restart_height = restarts.last().and_then(|link| link.seal.find_unchanged_height());
        let Some(restart_height) =
            restart_height.filter(|_| self.find_discarded_height().is_none())
        else {
            return false;
        };
        // The store lowers its own height only while that is the client's.
        self.store_verified_state();
        let height = self.get_verified_height();
        self.discard_verified_height(height, restart_height.min(height));
        true
    }

    /// Like [`find_fork_height`], after asking a quorum if `stored` is ahead of the known epochs. Without
    /// a verified restart, a missing epoch is an error, because validators without their data lack it too.
    pub async fn confirm_fork_height(
        &self,
        stored: Option<EpochId>,
    ) -> Result<Option<Height>, ClientError> {
        let epochs = self.epochs();
        let Some(id) = stored else { return Ok(find_fork_height(epochs, None)) };
        if !id.is_in(epochs) && find_fork_height(epochs, stored).is_none() {
            self.confirm_latest_epoch().await?;
        }
        let has_restarted = epochs.get_timeline() != Timeline::default();
        match find_fork_height(epochs, stored) {
            None if id.is_in(epochs) => Ok(None),
            None if has_restarted && id.find_timeline(epochs).is_none() => Ok(Some(Height(0))),
            None => Err(ClientError::MissingEpoch {
                stored: id.number,
                latest: epochs.get_latest().epoch(),
            }),
            fork_height => Ok(fork_height),
        }
    }
}

/// The epoch after the last restart whose approvals certify the header `header_digest`.
fn find_certifying_epoch(epochs: &EpochHistory, header_digest: Digest) -> Option<Epoch> {
    let link = epochs.list_restarts().into_iter().rfind(|link| {
        (link.seal.find_binding_restart())
            .is_some_and(|restart| restart.list_certified_headers().contains(&header_digest))
    });
    link.map(|link| link.seal.epoch.next())
}

/// Of the last header before the epoch `number`, and of the changes that began it.
fn compute_start_digest(epochs: &EpochHistory, number: Epoch) -> Option<Digest> {
    let state = epochs.get_epoch(number).ok()?;
    let changes = state.previous_seal.iter().flat_map(|link| &link.seal.changes);
    let proposals: Vec<_> = changes.map(|change| &change.proposal).collect();
    let start = (state.committee.start_header().compute_digest(), proposals);
    Some(Digest::compute("epoch id", &start))
}
