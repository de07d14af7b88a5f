//! One round of backfill: asks every peer which heights it has, and fetches the absent ones.
//!
//! With at most `f` faulty validators, what `f + 1` peers claim is true of an honest one. So:
//! 1. Heights that `f + 1` peers claim come first, newest first. No false claim delays them.
//! 2. Then come those that any peer claims.
//! 3. Heights that are still absent, and that `f + 1` peers have pruned, count as pruned here too,
//!    once enough peers have answered and none is still supplying any at a useful rate. A later
//!    round still fetches them, but no peer can turn them into gaps again, and so make this
//!    validator unready.
//!
//! One peer that never prunes must not fill the disk. So once that is low, a round omits the heights
//! that the archivists hold or `f + 1` peers have pruned.
//!
//! Fewer than `f + 1` validators may ever have had the heights before a restart, or before the
//! committee tripled. If a quorum lacks those, one peer that has pruned them suffices for step 3.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use itertools::Itertools;
use silverbrook_types::{EpochHistory, Height, ValidatorIndex};

use super::client::{Client, GRACE_PERIOD};
use super::protocol::{Inventory, RESPONSE_QUEUE_CAPACITY, Request, Response, SyncError};

/// The heights of one segment.
const STEP_HEIGHTS: u64 = 1024;
/// Between groups of requests for inventories, so that the responses do not overflow their queue.
const GROUP_INTERVAL: Duration = Duration::from_millis(20);

/// Any validator may have what the others have pruned. A backfill waits this long after its last progress
/// for one that is disconnected.
const DISCONNECTED_PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for one that has been connected since. Rule B4 can pause a slow link for a minute.
const CONNECTED_PEER_TIMEOUT: Duration = Duration::from_secs(120);
/// Each supplied height pays for this much waiting, and at most `MAX_UNPAID_WAIT` may be unpaid. So a peer
/// that alone holds pruned heights cannot keep the validator unready by supplying them slowly.
const WAIT_PER_HEIGHT: Duration = Duration::from_millis(250);
const MAX_UNPAID_WAIT: Duration = Duration::from_secs(600);

type Inventories = HashMap<ValidatorIndex, Inventory>;

/// Decides how many peers must answer a round before absent heights count as pruned.
pub struct PeerWait {
    gaps: Vec<Range<Height>>,
    gaps_changed_at: Instant,
    /// Since `gaps_changed_at`. A long pause ends with a new connection.
    max_connected_count: usize,
    /// Until `gaps_changed_at`.
    unpaid_wait: Duration,
}

impl PeerWait {
    pub fn new(now: Instant) -> Self {
        Self {
            gaps: Vec::new(),
            gaps_changed_at: now,
            max_connected_count: 0,
            unpaid_wait: Duration::ZERO,
        }
    }

    /// Call it before each round. `peer_count` includes the disconnected peers.
    pub fn count_awaited_peers(
        &mut self,
        now: Instant,
        gaps: Vec<Range<Height>>,
        connected_count: usize,
        peer_count: usize,
    ) -> usize {
        if gaps != self.gaps {
            let count_heights = |gaps: &[Range<Height>]| -> u64 {
                gaps.iter().map(|gap| gap.end.0 - gap.start.0).sum()
            };
            // An outage of any length counts as one wait, and a new gap starts afresh.
            let wait = (now - self.gaps_changed_at).min(CONNECTED_PEER_TIMEOUT);
            let supplied_count = count_heights(&self.gaps).checked_sub(count_heights(&gaps));
            let paid_wait = supplied_count.map_or(Duration::MAX, |count| {
                WAIT_PER_HEIGHT.saturating_mul(count.try_into().unwrap_or(u32::MAX))
            });
            let unpaid_wait = (self.unpaid_wait + wait).saturating_sub(paid_wait);
            *self = Self { gaps, unpaid_wait, ..Self::new(now) };
        }
        self.max_connected_count = self.max_connected_count.max(connected_count);
        match now - self.gaps_changed_at {
            _ if self.is_supply_too_slow() => 0,
            elapsed if elapsed < DISCONNECTED_PEER_TIMEOUT => peer_count,
            elapsed if elapsed < CONNECTED_PEER_TIMEOUT => self.max_connected_count,
            _ => 0,
        }
    }

    /// A round may then never end by itself, so call [`Client::mark_pruned_gaps`] before it.
    pub fn is_supply_too_slow(&self) -> bool {
        self.unpaid_wait > MAX_UNPAID_WAIT
    }
}

impl Client<'_> {
    /// Step 3 without the wait for any single peer.
    pub fn mark_pruned_gaps(&self, max_faulty: usize) -> Result<(), SyncError> {
        self.mark_gaps_below(find_pruned_end(&self.collect_inventories(max_faulty)?, max_faulty))
    }

    /// Keeps what it has fetched when it fails, and when `is_interrupted` ends it. Unless
    /// `min_answer_count` peers answer and supply what they claim, it marks nothing as pruned.
    pub fn backfill_history(
        &self,
        max_faulty: usize,
        min_answer_count: usize,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(), SyncError> {
        let mut inventories = self.collect_inventories(max_faulty)?;
        let mut pruned_end = find_pruned_end(&inventories, max_faulty);
        let mut optional_end = self.storage.get_prunable_gap_height().next();
        if inventories.len() >= min_answer_count {
            optional_end = optional_end.max(pruned_end);
        }
        self.fetch_claimed(&inventories, max_faulty + 1, optional_end, is_interrupted)?;
        let absent = self.storage.list_absent();
        loop {
            match self.fetch_claimed(&inventories, 1, optional_end, is_interrupted) {
                // A peer that stalls after it has supplied a batch may continue in the next round.
                Err(SyncError::MissingBatch(height)) if self.storage.list_absent() == absent => {
                    inventories.retain(|_, inventory| !inventory.contains(height));
                }
                result => break result?,
            }
        }
        // A peer that has stalled counts as silent here, because it may be the only holder.
        if inventories.len() >= min_answer_count.max(2 * max_faulty) {
            let inherited_end = find_inherited_end(self.epochs, max_faulty);
            pruned_end = pruned_end.max(find_pruned_end(&inventories, 0).min(inherited_end));
        }
        if inventories.len() >= min_answer_count {
            self.mark_gaps_below(pruned_end)?;
        }
        Ok(())
    }

    fn mark_gaps_below(&self, pruned_end: Height) -> Result<(), SyncError> {
        if self.has_gap_below(pruned_end) {
            self.storage.mark_gaps_pruned(pruned_end)?;
            tracing::info!(first_height = %pruned_end, "peers have pruned the earlier history");
        }
        Ok(())
    }

    fn has_gap_below(&self, end: Height) -> bool {
        self.storage.list_gaps().first().is_some_and(|gap| gap.start < end)
    }

    /// Fetches every absent height that at least `min_claims` peers claim. If the disk is low, those below
    /// `optional_end` count as pruned instead.
    fn fetch_claimed(
        &self,
        inventories: &Inventories,
        min_claims: usize,
        optional_end: Height,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(), SyncError> {
        let claimed = list_claimed(inventories, min_claims);
        let has_height = |peer, height| {
            inventories.get(&peer).is_some_and(|inventory| inventory.contains(height))
        };
        let check_interrupt =
            || if is_interrupted() { Err(SyncError::Interrupted) } else { Ok(()) };
        while let Some(heights) = select_step(&self.storage.list_absent(), &claimed) {
            check_interrupt()?;
            if heights.end <= optional_end && self.storage.is_disk_low()? {
                if self.has_gap_below(optional_end) {
                    self.storage.mark_gaps_pruned(optional_end)?;
                    tracing::warn!(first_height = %optional_end, "the disk has no space for the earlier history, which archives hold");
                }
                break;
            }
            let mut staged = self.storage.stage_history()?;
            let result = self.fetch_batches(heights, &has_height, |finalized| {
                staged.push(finalized)?;
                check_interrupt()
            });
            if !matches!(result, Err(SyncError::Storage(_) | SyncError::Contradiction(_))) {
                self.storage.install_history(staged)?;
            }
            result?;
        }
        Ok(())
    }

    fn collect_inventories(&self, max_faulty: usize) -> Result<Inventories, SyncError> {
        let (mut inventories, mut asked) = (Inventories::new(), HashSet::<ValidatorIndex>::new());
        // Receives until at most `pending_count` peers have yet to answer.
        let receive_answers =
            |inventories: &mut Inventories, asked: &mut HashSet<_>, pending_count, timeout| {
                let deadline = Instant::now() + timeout;
                while asked.len() > pending_count
                    && let Some((peer, response)) = self.receive_until(deadline)?
                {
                    if let Response::Inventory(inventory) = response
                        && asked.remove(&peer)
                        && inventory.is_well_formed()
                    {
                        inventories.insert(peer, inventory);
                    }
                }
                Ok::<_, SyncError>(())
            };
        for group in self.transport.list_peers().chunks(RESPONSE_QUEUE_CAPACITY / 2) {
            group.iter().for_each(|&peer| self.transport.send_request(peer, Request::Inventory));
            asked.extend(group);
            receive_answers(&mut inventories, &mut asked, 0, GROUP_INTERVAL)?;
        }
        receive_answers(&mut inventories, &mut asked, max_faulty, self.timeout)?;
        // The slowest peer may be the only honest one that can fill a gap.
        let claimed = list_claimed(&inventories, max_faulty + 1);
        let is_claimed = |gap: &Range<Height>| {
            claimed.iter().any(|heights| heights.start <= gap.start && gap.end <= heights.end)
        };
        let has_enough = self.storage.list_gaps().iter().all(is_claimed);
        let timeout = if has_enough { GRACE_PERIOD } else { self.timeout };
        receive_answers(&mut inventories, &mut asked, 0, timeout)?;
        Ok(inventories)
    }
}

/// The height below which more than `max_faulty` peers have pruned.
fn find_pruned_end(inventories: &Inventories, max_faulty: usize) -> Height {
    let claims = inventories.values().map(|inventory| inventory.first_unpruned);
    claims.sorted().rev().nth(max_faulty).unwrap_or_default()
}

/// The height below which the committee may have its history from at most `max_faulty` validators.
fn find_inherited_end(epochs: &EpochHistory, max_faulty: usize) -> Height {
    let last_seal = epochs.list_all_seals().into_iter().rfind(|link| {
        link.seal.find_restart().is_some()
            || epochs.get_epoch_at(link.header().height).committee.size() <= max_faulty
    });
    last_seal.map_or(Height(0), |link| link.header().height.next())
}

/// The heights, in increasing order, that at least `min_claims` inventories hold.
fn list_claimed(inventories: &Inventories, min_claims: usize) -> Vec<Range<Height>> {
    let mut count_changes = BTreeMap::<Height, isize>::new();
    for heights in inventories.values().flat_map(|inventory| &inventory.stored) {
        *count_changes.entry(heights.start).or_default() += 1;
        *count_changes.entry(heights.end).or_default() -= 1;
    }
    let (mut claimed, mut claim_count, mut start) = (Vec::new(), 0, None);
    for (height, change) in count_changes {
        claim_count += change;
        if claim_count >= min_claims as isize {
            start.get_or_insert(height);
        } else {
            claimed.extend(start.take().map(|start| start..height));
        }
    }
    claimed
}

/// The newest heights that are both absent and claimed.
fn select_step(absent: &[Range<Height>], claimed: &[Range<Height>]) -> Option<Range<Height>> {
    absent.iter().rev().find_map(|gap| {
        let supplied = claimed[..claimed.partition_point(|range| range.start < gap.end)].last()?;
        let end = gap.end.min(supplied.end);
        let start = gap.start.max(supplied.start).max(Height(end.0.saturating_sub(STEP_HEIGHTS)));
        (start < end).then_some(start..end)
    })
}
