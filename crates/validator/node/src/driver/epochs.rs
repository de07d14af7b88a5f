//! Replaces the replica when its epoch ends, and runs without one while the validator has no key in the
//! epoch that it has reached.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use silverbrook_network::{Event, Inbox};
use silverbrook_replica::{Context, Message, Replica, SubmitError};
use silverbrook_types::{
    Epoch, EpochState, FinalityCertificate, FinalityHeader, Height, ValidatorIndex,
};

use super::{Driver, Handles, Workers};
use crate::NodeError;
use crate::clock::get_replica_time;
use crate::driver_handle::{DriverChannels, Input};
use crate::epochs::list_retired_validators;
use crate::finalized::{FinalizedEvent, get_finalized_head};

/// The replica gets this long to reach the last seal by itself, before state sync takes over.
const SEAL_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const WAIT_INTERVAL: Duration = Duration::from_millis(100);
/// How often the approver of a restart asks its peers whether they have continued without it.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// `None` if the validator cannot vote in the epoch that follows its finalized height.
pub(crate) type NextReplica = Option<(Replica, Context)>;

/// What the replica thread has seen of the epoch chain, which may be ahead of the replica.
pub(super) struct ChainView {
    latest: Arc<EpochState>,
    /// The peers whose link was opened with a key that has since been retired.
    stale_links: BTreeSet<ValidatorIndex>,
}

pub(crate) fn run_replicas(
    handles: &Arc<Handles>,
    workers: &Workers,
    first: NextReplica,
    channels: &DriverChannels,
    mut inbox: Inbox,
) -> Result<(), NodeError> {
    let mut chain = ChainView {
        latest: handles.factory.identity.epochs.get_latest(),
        stale_links: BTreeSet::new(),
    };
    let (mut next, mut generation) = (first, 0);
    while !handles.supervisor.is_stopping() {
        generation += 1;
        next = match next {
            Some(replica) => Driver::new(handles, workers, &mut chain, replica, generation)
                .run(channels, &mut inbox)?,
            None => wait_for_own_epoch(handles, workers, &mut chain, channels, &mut inbox)?,
        };
    }
    Ok(())
}

/// Builds a replica from storage, as a restart would.
pub(super) fn rebuild_replica(
    handles: &Handles,
    workers: &Workers,
) -> Result<NextReplica, NodeError> {
    handles.replica_view.write().ready_height = None;
    workers.writer.flush(&handles.supervisor);
    if handles.supervisor.is_stopping() {
        return Ok(None);
    }
    let recovered = handles.storage.recover()?.state;
    let head = get_finalized_head(&recovered);
    let now = get_replica_time(handles.started_at, &handles.factory.identity.epochs);
    let mut next = handles.factory.recover_replica(now, recovered)?;
    let epochs = &handles.factory.identity.epochs;
    // A restart may have discarded the heights at which the validator was ready.
    let ready_state = handles.replica_view.read().ready_epoch.map(|epoch| epochs.get_epoch(epoch));
    if let (Some((replica, context)), Some(Ok(ready_state))) = (&mut next, ready_state)
        && ready_state.get_restart_digest() == context.committee.domain().restart_digest
    {
        replica.inherit_readiness();
    }
    handles.finalized_head.send_replace(head);
    handles.finalized_events.send(FinalizedEvent::Synced).ok();
    tracing::info!(height = %head.height, "rebuilt the replica from storage");
    Ok(next)
}

fn wait_for_own_epoch(
    handles: &Handles,
    workers: &Workers,
    chain: &mut ChainView,
    channels: &DriverChannels,
    inbox: &mut Inbox,
) -> Result<NextReplica, NodeError> {
    handles.replica_view.write().ready_height = None;
    let finalized_height = handles.finalized_head.borrow().height;
    let is_awaiting_restart =
        handles.factory.voting_ban.applies_to(chain.latest_epoch(), finalized_height);
    handles.replica_view.write().is_awaiting_restart = is_awaiting_restart;
    let mut probe_due_at = Instant::now();
    loop {
        let mut needs_rebuild = handles.factory.find_epoch(&read_last_header(handles)?).is_some();
        for input in channels.inputs.try_iter() {
            needs_rebuild |= matches!(input, Input::Rebuild);
            if let Input::Requests(_, submissions) = input {
                submissions
                    .into_iter()
                    .for_each(|submission| submission.submit(|_| Err(SubmitError::NotReady)));
            }
        }
        if needs_rebuild || handles.supervisor.is_stopping() {
            handles.replica_view.write().is_awaiting_restart = false;
            return rebuild_replica(handles, workers);
        }
        // An unread frame would stop its link, and with it the answers to state sync.
        while let Some(event) = inbox.poll_receive(Waker::noop()) {
            chain.admit_event(handles, &event);
        }
        let seal_height = chain.latest.committee.start_header().height;
        let is_probe_due = is_awaiting_restart && probe_due_at <= Instant::now();
        if (is_probe_due || seal_height > handles.finalized_head.borrow().height)
            && !handles.network.list_connected_peers().is_empty()
        {
            probe_due_at = Instant::now() + PROBE_INTERVAL;
            workers.state_sync.request_sync();
        }
        channels.wakeups.recv_timeout(WAIT_INTERVAL).ok();
        chain.update(handles);
    }
}

fn read_last_header(handles: &Handles) -> Result<FinalityHeader, NodeError> {
    let height = handles.finalized_head.borrow().height;
    Ok(match height {
        Height(0) => FinalityHeader::genesis(handles.factory.identity.epochs.ledger()),
        height => handles.storage.read_certificate(height)?.statement,
    })
}

impl ChainView {
    /// Returns false for a frame that a retired key may have sent, for which its successor must not be banned.
    pub fn admit_event(&mut self, handles: &Handles, event: &Event) -> bool {
        match *event {
            Event::Frame { from, .. } => return !self.stale_links.contains(&from),
            Event::Link { peer, is_connected: true } => {
                self.update(handles);
                self.stale_links.remove(&peer);
            }
            Event::Link { .. } => {}
        }
        true
    }

    pub fn latest_epoch(&self) -> Epoch {
        self.latest.epoch()
    }

    fn update(&mut self, handles: &Handles) {
        let latest = handles.factory.identity.epochs.get_latest();
        if latest.epoch() != self.latest.epoch() {
            self.stale_links.extend(list_retired_validators(&self.latest, &latest));
            self.latest = latest;
        }
    }
}

impl Driver<'_> {
    /// Returns the successor once the replica's epoch has ended.
    pub(super) fn follow_chain(&mut self) -> Result<Option<NextReplica>, NodeError> {
        let (handles, now) = (self.handles, self.get_time());
        self.chain.update(handles);
        let Ok(next) = handles.factory.identity.epochs.get_epoch(self.replica.epoch().next())
        else {
            return Ok(None);
        };
        let last_certificate = FinalityCertificate::genesis(&next.committee).into_inner();
        if self.replica.is_sealed() && !self.replica.has_later_record() {
            tracing::info!(epoch = %next.epoch(), height = %last_certificate.statement.height, "new epoch");
            let has_key = handles.factory.identity.can_sign_in(&next);
            return has_key
                .then(|| handles.factory.continue_replica(now, &mut self.replica, &next))
                .transpose()
                .map(Some);
        }
        let finalized_height = handles.finalized_head.borrow().height;
        if finalized_height >= last_certificate.statement.height || next.follows_restart() {
            // A restart has ended the epoch, or storage has votes of a later one.
            return rebuild_replica(handles, self.workers).map(Some);
        }
        match self.seal_known_since {
            None => {
                self.seal_known_since = Some(Instant::now());
                self.replica.handle_message(
                    now,
                    self.context.index,
                    Message::FinalityCertificate(last_certificate),
                );
            }
            Some(since)
                if since.elapsed() >= SEAL_CATCH_UP_TIMEOUT
                    || self.chain.latest_epoch() > next.epoch() =>
            {
                self.workers.state_sync.request_sync()
            }
            Some(_) => {}
        }
        Ok(None)
    }
}
