//! Routes small forwards through the collectors of a part, which merge them for the leader (rule R6).

use silverbrook_types::{Recipients, SignedRequest, Time, ValidatorIndex, Verified};

use super::Replica;
use crate::Message;
use crate::job::{CheckedDelivery, Task};

/// A collector may learn this much later than its leader that their term has ended.
const MAX_COLLECTOR_LAG_MS: u64 = 10_000;

impl Replica {
    /// Sends the due requests of this validator's clients, and those that it merges.
    pub(super) fn send_forwards(&mut self, now: Time) {
        self.forwarder.requeue_unmerged(now, &self.shared.deadlines);
        while let Some(requests) = self.forwarder.poll_forward(now) {
            match self.vote_router.find_mergers(|index| self.shared.peers.is_usable(index)) {
                Some((collectors, part_size))
                    if self.forwarder.try_merge(now, &requests, part_size) =>
                {
                    self.outbox.send(Recipients::Listed(collectors), Message::PartForward(requests))
                }
                _ => self.outbox.send(self.shared.get_leader(), Message::Forward(requests)),
            }
        }
        if self.forwarder.poll_credit_request(now) {
            self.outbox.send(self.shared.get_leader(), Message::CreditRequest);
        }
        if let Some(group) = self.merger.start_check(now) {
            self.outbox.start_job(Task::Merge { term: self.term.0, group });
        }
        let times_ms = [self.forwarder.get_next_forward_ms(now), self.merger.get_next_check_ms()];
        if let Some(next_ms) = times_ms.into_iter().flatten().min() {
            self.wake_after(now, next_ms.saturating_sub(now.monotonic_ms));
        }
    }

    /// Returns whether an honest `sender` may have sent `requests` to this validator.
    pub(super) fn handle_part_forward(
        &mut self,
        now: Time,
        sender: ValidatorIndex,
        requests: Vec<SignedRequest>,
    ) -> bool {
        let members = self.vote_router.find_summed_members();
        members.filter(|members| members.contains(sender) && !requests.is_empty()).is_some_and(
            |members| self.merger.handle_requests(now, (sender, members.count_signers()), requests),
        )
    }

    /// The leader bans a collector for an invalid request, so only verified ones leave.
    pub(super) fn send_merged(&mut self, now: Time, is_current: bool, group: Vec<CheckedDelivery>) {
        self.merger.finish_check();
        let mut requests = Vec::with_capacity(group.len());
        for delivery in group {
            if let Some(signed) = delivery.request.map(Verified::into_inner) {
                requests.push(signed);
            } else if self.ban_peer(now, delivery.sender, "forwarded an invalid request") {
                self.merger.remove_requests(|sender| sender == delivery.sender);
            }
        }
        if is_current && !requests.is_empty() {
            self.outbox.send(self.shared.get_leader(), Message::MergedForward(requests));
        }
    }

    /// Returns whether an honest `sender` may have sent `requests` to this validator.
    pub(super) fn handle_merged_forward(
        &mut self,
        now: Time,
        sender: ValidatorIndex,
        requests: Vec<SignedRequest>,
    ) -> bool {
        let (former, until_ms) = &self.former_collectors;
        let is_collector = match self.leader {
            Some(_) => self.vote_router.iterate_recent_collectors().any(|index| index == sender),
            None => now.monotonic_ms < *until_ms && former.contains(sender),
        };
        let is_established = self.shared.consensus.is_established_leader();
        is_collector
            && self.queue.handle_merged(now, sender, requests, &self.shared.history, is_established)
    }

    /// The current term has ended.
    pub(super) fn end_merging(&mut self, now: Time) {
        self.merger.remove_requests(|_| true);
        if self.leader.is_some() {
            let collectors = self.vote_router.iterate_recent_collectors().collect();
            self.former_collectors = (collectors, now.monotonic_ms + MAX_COLLECTOR_LAG_MS);
        }
    }
}
