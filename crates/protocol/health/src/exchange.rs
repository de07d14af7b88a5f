//! Schedules this validator's reports, and holds the latest one of each peer.

use std::collections::BTreeMap;

use silverbrook_types::{Height, Time, ValidatorIndex};

use crate::clock::ClockSample;
use crate::{Message, Report, ReportedState, Suspicion};

const MIN_REPORT_INTERVAL_MS: u64 = 2_000;
/// In a large validator set, the interval keeps each validator to this many reports.
const MAX_REPORTS_PER_SECOND: u64 = 25;
/// Two processes with one key replace each other's links, so each has none for seconds at a time.
const DUPLICATE_CLAIM_RETENTION_MS: u64 = 20_000;
/// A longer interval between two polls shows that this process was paused.
const MAX_POLL_INTERVAL_MS: u64 = MIN_REPORT_INTERVAL_MS * 5 / 2;

pub struct ReportExchange {
    /// By validator index. `None` while the link is down, and for this validator.
    links: Vec<Option<Link>>,
    /// When each peer's last message arrived, if it claimed that this validator's key is duplicated.
    duplicate_claims: BTreeMap<ValidatorIndex, u64>,
    /// The time of the last poll.
    last_time: Option<Time>,
    /// The monotonic time of the first poll after the last pause.
    resumed_ms: Option<u64>,
    /// The last step of this validator's clock.
    pub(crate) clock_step: Option<ClockStep>,
}

#[derive(Clone, Copy)]
pub(crate) struct ClockStep {
    pub monotonic_ms: u64,
    pub step_ms: i64,
}

#[derive(Clone, Copy, Default)]
struct Link {
    received: Option<ReceivedReport>,
    /// `None` if a report is due at once.
    sent: Option<SentReport>,
}

#[derive(Clone, Copy)]
pub(crate) struct ReceivedReport {
    pub message: Message,
    pub clock: ClockSample,
    /// How far the peer was below this validator's finalized height when the report arrived.
    pub height_lag: u64,
}

#[derive(Clone, Copy)]
struct SentReport {
    monotonic_ms: u64,
    contents: (ReportedState, Suspicion),
}

impl ReportExchange {
    /// `validator_count` is the committee's size, which sets the interval between reports.
    pub fn new(validator_count: usize) -> Self {
        Self {
            links: vec![None; validator_count],
            duplicate_claims: BTreeMap::new(),
            last_time: None,
            resumed_ms: None,
            clock_step: None,
        }
    }

    /// Discards the peer's report, which may be from an earlier process.
    pub fn handle_link(&mut self, peer: ValidatorIndex, is_connected: bool) {
        // A member that joins later extends the table.
        self.links.resize(self.links.len().max(peer.as_usize() + 1), None);
        self.links[peer.as_usize()] = is_connected.then(Link::default);
    }

    /// `finalized_height` is this validator's.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: Message,
        finalized_height: Height,
    ) {
        let Some(Some(link)) = self.links.get_mut(from.as_usize()) else { return };
        if link.received.is_none() {
            // The peer needs an echo before it can compare the clocks.
            link.sent = None;
        }
        let clock = ClockSample {
            remote_unix_ms: message.unix_ms,
            received_ms: now.monotonic_ms,
            round_trip_ms: message.echo_ms.map_or(u64::MAX, |echo_ms| now.since(echo_ms)),
        };
        let height_lag = finalized_height.0.saturating_sub(message.report.finalized_height.0);
        link.received = Some(ReceivedReport { message, clock, height_lag });
        if message.suspicion.has_duplicate_key {
            self.duplicate_claims.insert(from, now.monotonic_ms);
        } else {
            self.duplicate_claims.remove(&from);
        }
    }

    /// Returns the messages that are due, at most one for each peer. Call it several times a second.
    pub fn poll_messages(
        &mut self,
        now: Time,
        report: Report,
        get_suspicion: impl Fn(ValidatorIndex) -> Suspicion,
    ) -> Vec<(ValidatorIndex, Message)> {
        if self.is_poll_overdue(now) {
            self.resumed_ms = Some(now.monotonic_ms);
        }
        self.detect_clock_step(now);
        let Time { monotonic_ms, unix_ms } = now;
        let (interval_ms, link_count) = (self.get_report_interval_ms(), self.links.len() as u64);
        let create_message = |(peer, link): (ValidatorIndex, &mut Option<Link>)| {
            let (link, suspicion) = (link.as_mut()?, get_suspicion(peer));
            let contents = (report.state, suspicion);
            // Each peer has its own phase, so that the reports do not leave in one burst.
            let phase_ms = interval_ms * u64::from(peer.0) / link_count;
            let get_period = |time_ms: u64| (time_ms + phase_ms) / interval_ms;
            let is_due = link.sent.is_none_or(|sent| {
                sent.contents != contents
                    || get_period(sent.monotonic_ms) != get_period(monotonic_ms)
            });
            is_due.then(|| {
                link.sent = Some(SentReport { monotonic_ms, contents });
                let echo_ms = link.received.map(|ReceivedReport { message, clock, .. }| {
                    message.monotonic_ms.saturating_add(now.since(clock.received_ms))
                });
                (peer, Message { report, suspicion, unix_ms, monotonic_ms, echo_ms })
            })
        };
        (0..).map(ValidatorIndex).zip(&mut self.links).filter_map(create_message).collect()
    }

    /// Includes this validator.
    pub fn count_connected(&self) -> usize {
        1 + self.links.iter().flatten().count()
    }

    pub(crate) fn is_connected(&self, peer: ValidatorIndex) -> bool {
        matches!(self.links.get(peer.as_usize()), Some(Some(_)))
    }

    /// The peer's latest report, unless it has timed out.
    pub(crate) fn get_report(&self, now: Time, peer: ValidatorIndex) -> Option<ReceivedReport> {
        let received = self.links.get(peer.as_usize())?.as_ref()?.received;
        received.filter(|received| {
            now.since(received.clock.received_ms) < self.get_report_timeout_ms()
                || self.has_just_resumed(now)
        })
    }

    /// Whether this process was paused so recently that its peers' silence says nothing about them.
    pub(crate) fn has_just_resumed(&self, now: Time) -> bool {
        self.is_poll_overdue(now)
            || self
                .resumed_ms
                .is_some_and(|resumed_ms| now.since(resumed_ms) < self.get_report_timeout_ms())
    }

    fn is_poll_overdue(&self, now: Time) -> bool {
        self.last_time.is_some_and(|last| now.since(last.monotonic_ms) > MAX_POLL_INTERVAL_MS)
    }

    fn get_report_interval_ms(&self) -> u64 {
        (self.links.len() as u64 * 1000 / MAX_REPORTS_PER_SECOND).max(MIN_REPORT_INTERVAL_MS)
    }

    /// A peer is unresponsive once it has missed three reports.
    fn get_report_timeout_ms(&self) -> u64 {
        self.get_report_interval_ms() * 7 / 2
    }

    /// The peers that see two processes with this validator's key, connected or not.
    pub(crate) fn list_duplicate_reporters(&self, now: Time) -> Vec<ValidatorIndex> {
        let claims = self.duplicate_claims.iter();
        let recent = claims
            .filter(|&(_, &received_ms)| now.since(received_ms) < DUPLICATE_CLAIM_RETENTION_MS);
        recent.map(|(&peer, _)| peer).collect()
    }

    fn detect_clock_step(&mut self, now: Time) {
        let Some(last) = self.last_time.replace(now) else { return };
        let sample = ClockSample {
            remote_unix_ms: last.unix_ms,
            received_ms: last.monotonic_ms,
            round_trip_ms: 0,
        };
        let step_ms = sample.get_offset_ms(now).saturating_neg();
        if crate::clock::exceeds_drift_limit(step_ms) {
            self.clock_step = Some(ClockStep { monotonic_ms: now.monotonic_ms, step_ms });
        }
    }
}
