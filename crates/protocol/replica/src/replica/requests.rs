//! Routes requests between clients, the forwarder, the watch list and the leader's queue.

use silverbrook_mempool::{KeyError, Overloaded, ReportId};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{
    Recipients, RequestError, RequestKey, SignedRequest, Term, Time, ValidatorIndex, Verified,
};

use super::Replica;
use crate::Message;
use crate::job::Task;
use crate::view::SharedState;

/// The leaders of this many earlier and later terms may get forwards from honest validators.
const FORWARDED_TERM_COUNT: u64 = 4;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    Invalid(#[from] RequestError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("too many requests of this member are pending; retry in {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u64 },
    #[error("the validator is starting, catching up or cut off; use another one")]
    NotReady,
}

impl Replica {
    /// Accepts a client's request. Succeeds also if it is already pending or ordered.
    pub fn handle_request(
        &mut self,
        now: Time,
        request: Verified<SignedRequest>,
    ) -> Result<(), SubmitError> {
        let SharedState { history, deadlines, .. } = &self.shared;
        let is_cut_off = self.gossip.is_isolated() || self.reporter.is_unheard();
        let is_ready = self.is_ready() && !self.lag.is_behind();
        if !is_ready || is_cut_off || history.is_premature(&request.request) {
            return Err(SubmitError::NotReady);
        }
        request.request.check_expiry(now.unix_ms)?;
        history.check_keys(&request.request)?;
        (self.forwarder.insert_request(now, request, history, deadlines))
            .map_err(|Overloaded| SubmitError::Overloaded { retry_after_ms: 2 * RETRY_INTERVAL_MS })
    }

    /// The keys of the clients' requests that are not in the chain, oldest first.
    pub fn iterate_unordered_keys(&self) -> impl Iterator<Item = RequestKey> {
        let unordered = self.forwarder.iterate_held().filter(|held| !held.is_ordered);
        unordered.map(|held| held.signed.request.key)
    }

    /// Drops the client's request with `key`, which storage shows as saved. No leader would order it.
    pub fn handle_reused_id(&mut self, key: RequestKey) {
        self.forwarder.remove_request(key);
    }

    /// Has an idle chain finalize an empty batch, which advances its timestamp and its round.
    pub fn handle_heartbeat_request(&mut self, now: Time) {
        if self.heartbeat.try_request(now) {
            let everyone = Recipients::Listed(self.shared.context.committee.validators().collect());
            self.outbox.send(everyone, Message::HeartbeatRequest);
        }
    }

    /// Returns whether an honest `sender` may have sent `requests` to this validator.
    pub(super) fn enqueue_requests(
        &mut self,
        now: Time,
        source: (ValidatorIndex, Option<ReportId>),
        requests: Vec<SignedRequest>,
    ) -> bool {
        let SharedState { context, consensus, history, .. } = &self.shared;
        let term = consensus.get_term().0;
        let mut terms = term.saturating_sub(FORWARDED_TERM_COUNT)..=term + FORWARDED_TERM_COUNT;
        terms.any(|term| consensus.get_term_leader(Term(term)) == context.index)
            && self.queue.handle_requests(
                now,
                source,
                requests,
                history,
                consensus.is_established_leader(),
            )
    }

    /// Rule R4, for the reports of which the leader has a copy.
    fn enqueue_due_reports(&mut self, now: Time) {
        let Some(leader) = &mut self.leader else { return };
        let SharedState { history, deadlines, .. } = &self.shared;
        let is_queued = |id| self.queue.has_report(id);
        for (id, requests) in
            leader.fetcher_mut().poll_due_reports(now, history, deadlines, is_queued)
        {
            self.enqueue_requests(now, (id.reporter, Some(id)), requests);
        }
    }

    pub(super) fn advance_requests(&mut self, now: Time) {
        self.send_forwards(now);
        self.enqueue_due_reports(now);
        let (SharedState { context, history, deadlines, .. }, outbox) =
            (&self.shared, &mut self.outbox);
        let leader = self.shared.get_leader();
        let is_established = self.shared.consensus.is_established_leader();
        while let Some(group) = self.queue.start_check(now, history, is_established) {
            outbox.start_job(Task::Requests(group));
        }
        // Rule F4. It cannot see which requests the leader has ordered.
        if self.lag.is_behind() {
            return;
        }
        let held = self.forwarder.iterate_held();
        if let Some(requests) = self.reporter.poll_report(now, held, history, deadlines) {
            let everyone = Recipients::Listed(context.committee.validators().collect());
            outbox.send(everyone, Message::Report(requests));
        }
        let actions = self.watches.poll_actions(now, history, deadlines);
        if !actions.notices.is_empty() {
            outbox.send(leader, Message::Notice(actions.notices));
        }
        for (id, requests) in actions.expired {
            outbox.start_job(Task::Report { term: self.term.0, id, requests });
        }
    }
}
