//! Changes, messages of other epochs, and the handover to the next epoch's replica.

use std::mem::{swap, take};
use std::sync::Arc;

use rand::RngExt;
use silverbrook_types::{
    ApprovedChange, Block, ChangeError, Epoch, RecoveredState, Signed, Time, ValidatorIndex,
};

use super::Replica;
use super::dispatch::Admission;
use crate::{Config, Context, Message, RecoveryError};

impl Replica {
    pub fn epoch(&self) -> Epoch {
        self.shared.context.committee.epoch()
    }

    /// Whether the seal is finalized and durable, so that [`Self::start_next_epoch`] is due.
    pub fn is_sealed(&self) -> bool {
        self.shared.finality.is_sealed()
            && self.outbox.synced_height() == self.shared.finality.tip().height
    }

    /// Whether the history had lost a seal at the start, so that the stored votes are of a later epoch.
    /// The next replica must then come from storage, which has them.
    pub fn has_later_record(&self) -> bool {
        self.has_later_record
    }

    /// Takes a client's change, which the caller has checked against the members of this epoch. A
    /// change that the seal omits is dropped with the epoch.
    pub fn handle_change(&mut self, now: Time, change: Arc<ApprovedChange>) {
        if self.changes.insert_submitted(now, change.clone()) {
            self.outbox.send(self.shared.get_leader(), Message::Change(change));
        }
    }

    pub(super) fn forward_changes(&mut self) {
        for change in self.changes.iterate_submitted() {
            self.outbox.send(self.shared.get_leader(), Message::Change(change.clone()));
        }
    }

    pub(super) fn handle_change_verdict(
        &mut self,
        now: Time,
        sender: ValidatorIndex,
        result: Result<Arc<ApprovedChange>, ChangeError>,
    ) {
        if let Err(error) = &result
            && !error.is_clock_dependent()
        {
            self.ban_peer(now, sender, error);
        }
        self.changes.finish_check(sender, result.ok());
    }

    /// Returns `message`, which `from` sent in `epoch`, if it is for [`Self::handle_message`]. Any
    /// other would fail this epoch's checks, and have an honest sender banned. `latest_epoch` is the
    /// last one to which the caller has verified the seals.
    pub fn admit_message(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        epoch: Epoch,
        message: Message,
        latest_epoch: Epoch,
    ) -> Option<Message> {
        let committee = &self.shared.context.committee;
        // A validator that lacks the last heights of its epoch gets them from those in later ones.
        let is_history = matches!(message, Message::HistoryRequest(_) | Message::History(_));
        if (epoch == committee.epoch() || is_history) && committee.contains(from) {
            return Some(message);
        }
        let charge = message.compute_charge();
        // The leader's first assignment holds a whole batch.
        let share_count = if from == self.shared.get_leader() { 2 } else { committee.size() };
        let is_kept = epoch == committee.epoch().next()
            && self.early_messages.try_push(from, message, share_count);
        // Around a seal, a leader's batches and proofs arrive in the wrong epoch through no fault of its own.
        let is_near_seal =
            self.shared.batches.is_sealed() || self.changes.is_epoch_new(now.monotonic_ms);
        // A replica that catches up cannot tell who leads a later epoch, or what is due in it.
        let is_behind = (committee.epoch().next()..=latest_epoch).contains(&epoch);
        if !is_kept && !is_near_seal && !is_behind {
            self.charge_peer(now, from, charge);
        }
        None
    }

    /// Rule O3. A leader that could name another would choose the next epoch's leaders.
    pub(super) fn adds_foreign_seal(&self, block: &Block) -> bool {
        let added =
            self.shared.batches.get_batch(block.tip).filter(|_| block.tip != block.parent.tip);
        let seal = added.and_then(|added| added.batch.seal.as_ref());
        seal.is_some_and(|seal| seal.leader != self.shared.get_leader())
    }

    /// Builds the replica that a restart would build, without reading the history, and moves the
    /// clients' requests and what is known of peers to it. Take all outputs first.
    pub fn start_next_epoch(
        &mut self,
        now: Time,
        context: Context,
        config: Config,
    ) -> Result<Self, RecoveryError> {
        let committee = context.committee.clone();
        let finality = self.shared.finality.create_successor();
        let voting_state = RecoveredState {
            safety: Some(self.shared.consensus.record().clone()),
            ..RecoveredState::default()
        };
        let mut next =
            Self::with_finality(context, config, finality, voting_state, self.rng.random(), now)?;
        next.shared.consensus.continue_from(&self.shared.consensus);
        next.outbox.continue_from(&self.outbox);
        (next.boot_height, next.was_ready) = (self.boot_height, self.was_ready);
        // The first leader owes a batch, so that an absent one is replaced at once.
        next.heartbeat.handle_request(now, true);
        next.complaint_counts = take(&mut self.complaint_counts);

        let is_continuing = |peer: &ValidatorIndex| committee.is_continuing(*peer);
        next.gossip.continue_from(&self.gossip);
        next.shared.peers.copy_bans(&self.shared.peers, is_continuing);
        next.continue_requests(self);
        next.continue_term(now, self);
        for peer in committee.validators().filter(is_continuing) {
            if peer != self.shared.context.index && self.shared.peers.is_connected(peer) {
                next.handle_link(now, peer, true);
            }
        }
        while let Some(leader) = &mut next.leader
            && let (view, members) = (next.shared.at(now), &self.shared.context.members)
            && let Some(batch) = leader.resume_early_batch(&view, members, &mut next.outbox)
        {
            // All early batches name round 1, so they share one block.
            next.append_own_batch(now, &batch);
            next.publish_batch(now, &batch);
        }
        for (from, message) in take(&mut self.early_messages).into_messages() {
            if is_continuing(&from) {
                next.receive_message(now, from, message, Admission::Buffered);
            }
        }
        Ok(next)
    }

    /// Takes over all requests but those that the seal has made invalid.
    fn continue_requests(&mut self, previous: &mut Self) {
        let Context { committee, members, .. } = &self.shared.context;
        let is_valid =
            |request: &_| members.accepts_request_of(&previous.shared.context.members, request);
        swap(&mut self.shared.history, &mut previous.shared.history);
        swap(&mut self.forwarder, &mut previous.forwarder);
        swap(&mut self.reporter, &mut previous.reporter);
        swap(&mut self.watches, &mut previous.watches);
        self.forwarder.start_epoch(committee.size(), is_valid);
        self.watches.start_epoch(committee, is_valid);
        self.queue.continue_from(&mut previous.queue, is_valid);
    }

    /// A leader that stays keeps its measurements, and its followers their clocks. So a seal neither
    /// slows an honest leader nor extends a faulty one's deadlines.
    fn continue_term(&mut self, now: Time, previous: &mut Self) {
        swap(&mut self.monitor, &mut previous.monitor);
        swap(&mut self.assignments, &mut previous.assignments);
        let Context { committee, index, signer, .. } = &self.shared.context;
        let (batches, seal_id) = (&previous.shared.batches, committee.start_header().batch_id);
        self.assignments.start_epoch(
            |id| batches.iterate_branch(id).any(|batch| batch.parent == seal_id),
            |proof| Signed::new(proof, committee.domain(), *index, &**signer),
        );
        self.shared.settings = self.gossip.update_settings();
        self.shared.deadlines = self.monitor.get_deadlines(&self.shared.settings);
        if self.shared.get_leader() != previous.shared.get_leader() {
            return self.start_term(now);
        }
        self.follow_term(now);
        if let (Some(leader), Some(state)) = (&mut self.leader, previous.leader.take()) {
            leader.continue_from(*state, &self.shared.context.committee);
        }
    }
}
