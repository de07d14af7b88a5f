//! Status exchanges at a constant rate (rule B3). They repair lost certificates, publish each
//! validator's profile and measure its round trip.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_peers::PeerTable;
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{Throttle, Time, ValidatorIndex};

use crate::check_delay::{CheckDelay, is_outlier};
use crate::monitor::ProbeResults;
use crate::outbox::Outbox;
use crate::settings::{MAX_CLAIMED_THREADS, Profile, ProfileTable, Settings};
use crate::site_label::SiteTracker;
use crate::view::View;
use crate::{Message, PacingTuning, PeerStatus, StatusKind};

pub const GOSSIP_INTERVAL_MS: u64 = 100;
/// The finality certificates that follow one reply.
const MAX_REPLY_CERTIFICATES: usize = 12;
/// With a third of the peers silent, so many probes in a row go unanswered about once in two hours.
const ISOLATION_PROBE_COUNT: u32 = 10;
/// A peer that answers a probe within this time is in the same site.
const MAX_SITE_ROUND_TRIP_MS: u64 = 10;
/// Rule L6: the peers with which a leader tests its link.
const MAX_SAMPLE_SIZE: usize = 32;

/// A later answer to a probe is not timely.
pub fn get_probe_timeout_ms(settings: &Settings) -> u64 {
    settings.leader_timeout_ms / 4
}

pub struct Gossip {
    profiles: ProfileTable,
    /// The peers that this cycle has yet to probe.
    unprobed: Vec<ValidatorIndex>,
    probe_times_ms: BTreeMap<ValidatorIndex, u64>,
    probe_timer: Throttle,
    timely_reply_ms: u64,
    /// Rule L6.
    probe_results: ProbeResults,
    /// Rule L1: this validator's response delay, the last that each peer has published, and the quorum's.
    response_delay_ms: u32,
    response_delays_ms: BTreeMap<ValidatorIndex, u32>,
    quorum_delay_ms: u64,
    /// Rule O6: this validator's check delay, and the last that each peer has published.
    check_delay: CheckDelay,
    check_delays_ms: BTreeMap<ValidatorIndex, u32>,
    /// The probes since the last reply.
    unanswered_count: u32,
    /// Limits the certificates that each peer gets to those of an honest rate of exchanges.
    repair_timers: BTreeMap<ValidatorIndex, Throttle>,
    site: SiteTracker,
    /// The leader that was last told this validator's profile and site, and those.
    published: Option<(ValidatorIndex, (Profile, u32))>,
    publication_timer: Throttle,
    /// Rule V1: a private number from 0 to 1, and whether it is below the standby probability.
    standby_draw: f64,
    is_in_prover_pool: bool,
    rng: StdRng,
}

impl Gossip {
    pub fn new(profiles: ProfileTable, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            profiles,
            unprobed: Vec::new(),
            probe_times_ms: BTreeMap::new(),
            probe_timer: Throttle::default(),
            timely_reply_ms: 0,
            probe_results: ProbeResults::default(),
            response_delay_ms: 0,
            response_delays_ms: BTreeMap::new(),
            quorum_delay_ms: 0,
            check_delay: CheckDelay::default(),
            check_delays_ms: BTreeMap::new(),
            unanswered_count: 0,
            repair_timers: BTreeMap::new(),
            published: None,
            publication_timer: Throttle::default(),
            standby_draw: rng.random(),
            is_in_prover_pool: false,
            site: SiteTracker::new(rng.random()),
            rng,
        }
    }

    /// Keeps the prover pool and the profiles of the previous epoch, so that no prover starts cold.
    pub fn continue_from(&mut self, previous: &Self) {
        (self.standby_draw, self.timely_reply_ms) =
            (previous.standby_draw, previous.timely_reply_ms);
        self.profiles.continue_from(&previous.profiles);
        self.site = previous.site;
        self.response_delays_ms.clone_from(&previous.response_delays_ms);
    }

    pub fn profiles(&self) -> &ProfileTable {
        &self.profiles
    }

    pub fn own_profile_mut(&mut self) -> &mut Profile {
        self.profiles.own_mut()
    }

    pub fn set_aggregation_load(&mut self, load: crate::AggregationLoad) {
        self.profiles.set_aggregation_load(load);
    }

    /// The last time at which a probe was answered within a quarter of the leader timeout.
    pub fn timely_reply_ms(&self) -> u64 {
        self.timely_reply_ms
    }

    pub fn set_response_delay_ms(&mut self, delay_ms: u64) {
        self.response_delay_ms = delay_ms.try_into().unwrap_or(u32::MAX);
    }

    /// The response delay of the slowest validator of the fastest quorum that is usable. While all
    /// honest validators are usable, no claim can raise it above the slowest honest one's.
    pub fn quorum_delay_ms(&self) -> u64 {
        self.quorum_delay_ms
    }

    /// Whether peers have stopped answering, although their links are open.
    pub fn is_isolated(&self) -> bool {
        self.unanswered_count > ISOLATION_PROBE_COUNT
    }

    pub fn get_site(&self, now: Time) -> u32 {
        self.site.get_label(now).get_value()
    }

    pub fn is_in_prover_pool(&self) -> bool {
        self.is_in_prover_pool
    }

    pub fn update_settings(&mut self) -> Settings {
        self.is_in_prover_pool = self.profiles.own().prover_thread_count > 0
            && self.standby_draw < self.profiles.compute_standby_probability();
        self.profiles.compute_settings()
    }

    pub fn check_delay_mut(&mut self) -> &mut CheckDelay {
        &mut self.check_delay
    }

    /// Rule O6. A large machine has cores to spare.
    pub fn is_trailing(&self, tuning: &PacingTuning) -> bool {
        let PacingTuning {
            trailing_delay_ms,
            trailing_check_ms,
            trailing_delay_factor: factor,
            ..
        } = *tuning;
        let check_ms = self.check_delay.get_average_ms();
        (is_outlier(self.response_delay_ms, &self.response_delays_ms, trailing_delay_ms, factor)
            || is_outlier(check_ms, &self.check_delays_ms, trailing_check_ms, factor))
            && self.profiles.own().prover_thread_count < MAX_CLAIMED_THREADS
    }

    pub fn handle_link(&mut self, view: &View, peer: ValidatorIndex, outbox: &mut Outbox) {
        self.probe_times_ms.remove(&peer);
        if view.peers.is_connected(peer) {
            self.send_status(view, peer, StatusKind::Update, outbox);
            send_rejoin_query(view, peer, outbox);
        } else {
            self.profiles.set_profile(peer, None);
        }
    }

    /// The caller has applied the certificates of `status`.
    pub fn handle_status(
        &mut self,
        view: &View,
        from: ValidatorIndex,
        (status, kind): (&PeerStatus, StatusKind),
        outbox: &mut Outbox,
    ) {
        self.profiles.set_profile(from, Some(status.profile));
        self.response_delays_ms.insert(from, status.response_delay_ms);
        // A peer that has checked nothing yet must not lower the median.
        self.check_delays_ms.extend(status.check_delay_ms.map(|delay_ms| (from, delay_ms.get())));
        self.probe_results.status_count += 1;
        self.probe_results.late_status_count += u64::from(!status.has_timely_probe);
        match kind {
            StatusKind::Update => return,
            StatusKind::Probe => self.send_status(view, from, StatusKind::Reply, outbox),
            StatusKind::Reply => {
                let Some(probe_ms) = self.probe_times_ms.remove(&from) else { return };
                self.unanswered_count = 0;
                self.profiles.set_round_trip_ms(from, view.now.since(probe_ms));
                if view.now.since(probe_ms) <= MAX_SITE_ROUND_TRIP_MS {
                    self.site.record_nearby_label(view.now, status.site);
                }
                if view.now.since(probe_ms) <= get_probe_timeout_ms(&view.settings) {
                    self.probe_results.timely_count += 1;
                    self.timely_reply_ms = view.now.monotonic_ms;
                }
            }
        }
        let interval_ms = GOSSIP_INTERVAL_MS * view.peers.usable().as_slice().len() as u64 / 8;
        if !self.repair_timers.entry(from).or_default().try_acquire(view.now, interval_ms) {
            return;
        }
        // The status itself carries the highest certificate.
        let certificates = view.certificates.iterate_above(status.contiguous_height);
        for certificate in certificates.take(MAX_REPLY_CERTIFICATES) {
            if certificate.statement.height < view.certificates.get_certified_height() {
                outbox.send(from, Message::FinalityCertificate(certificate.clone()));
            }
        }
    }

    pub fn handle_tick(&mut self, view: &View, outbox: &mut Outbox) {
        if self.probe_timer.try_acquire(view.now, GOSSIP_INTERVAL_MS) {
            self.update_quorum_delay(view);
            if self.unprobed.is_empty() {
                self.unprobed = view.peers.usable().as_slice().to_vec();
                self.unprobed.shuffle(&mut self.rng);
            }
            if let Some(peer) = self.unprobed.pop() {
                self.unanswered_count = self.unanswered_count.saturating_add(1);
                self.probe_times_ms.insert(peer, view.now.monotonic_ms);
                self.send_status(view, peer, StatusKind::Probe, outbox);
            }
        }
        let (leader, profile) = (view.get_leader(), (self.profiles.own(), self.get_site(view.now)));
        let is_due = self.publication_timer.try_acquire(view.now, 2 * RETRY_INTERVAL_MS);
        if self.published.is_none_or(|last| last.0 != leader || is_due && last.1 != profile) {
            self.published = Some((leader, profile));
            if leader != view.peers.own_index() {
                self.send_status(view, leader, StatusKind::Update, outbox);
            }
        }
        if is_due && view.consensus.needs_reports_for_readiness() {
            let peers = view.peers.usable().as_slice();
            peers.iter().for_each(|&peer| send_rejoin_query(view, peer, outbox));
        }
    }

    /// Tells `peers` of a change of the profile that cannot wait for their turn.
    pub fn publish_status(&self, view: &View, peers: &[ValidatorIndex], outbox: &mut Outbox) {
        peers.iter().for_each(|&peer| self.send_status(view, peer, StatusKind::Update, outbox));
    }

    pub fn get_probe_results(&self, peers: &PeerTable) -> ProbeResults {
        ProbeResults {
            sample_size: peers.usable().as_slice().len().min(MAX_SAMPLE_SIZE) as u64,
            ..self.probe_results
        }
    }

    /// Rule L6.
    pub fn probe_sample(&mut self, view: &View, outbox: &mut Outbox) {
        for peer in view.peers.usable().sample(&mut self.rng, MAX_SAMPLE_SIZE) {
            // A late reply to an earlier probe must not count as a timely one to this.
            self.probe_times_ms.entry(peer).or_insert(view.now.monotonic_ms);
            self.send_status(view, peer, StatusKind::Probe, outbox);
        }
    }

    fn update_quorum_delay(&mut self, view: &View) {
        let claims =
            self.response_delays_ms.iter().filter(|(peer, _)| view.peers.is_usable(**peer));
        let mut delays_ms: Vec<_> = claims.map(|(_, &delay_ms)| delay_ms).collect();
        delays_ms.push(self.response_delay_ms);
        // A usable peer that has published nothing counts as prompt.
        let usable_count = view.peers.usable().as_slice().len() + 1;
        let spare_count = usable_count.saturating_sub(view.context.committee.quorum());
        self.quorum_delay_ms = match delays_ms.len().checked_sub(spare_count + 1) {
            Some(rank) => (*delays_ms.select_nth_unstable(rank).1).into(),
            None => 0,
        };
    }

    fn send_status(&self, view: &View, to: ValidatorIndex, kind: StatusKind, outbox: &mut Outbox) {
        let status = Box::new(PeerStatus {
            certificates: view.consensus.get_certificates(),
            highest_finality: view.certificates.highest().clone(),
            contiguous_height: view.certificates.get_contiguous_height(),
            proved_height: view.finality.get_proved_height(),
            profile: self.profiles.own(),
            site: self.site.get_label(view.now),
            response_delay_ms: self.response_delay_ms,
            check_delay_ms: self.check_delay.get_average_ms().try_into().ok(),
            has_timely_probe: view.now.since(self.timely_reply_ms)
                <= get_probe_timeout_ms(&view.settings),
        });
        outbox.send(to, Message::Status { status, kind });
    }
}

fn send_rejoin_query(view: &View, to: ValidatorIndex, outbox: &mut Outbox) {
    if let Some(nonce) = view.consensus.get_query_nonce(to) {
        outbox.send(to, Message::RejoinQuery { nonce });
    }
}
