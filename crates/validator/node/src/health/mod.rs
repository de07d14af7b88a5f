//! The health thread: exchanges reports with the peers, and logs each diagnosis when it appears.

pub mod activity;
mod request_timer;

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silverbrook_api::Diagnosis;
use silverbrook_health::{Report, ReportExchange, Suspicion};
use silverbrook_network::{Event, Inbox, Lane, Network};
use silverbrook_types::{Throttle, encode};
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};

use self::activity::{ActivityLog, run_sampler};
use self::request_timer::RequestTimer;
use crate::clock::get_time;
use crate::finalized::{FinalizedEvent, FinalizedHead};
use crate::metrics::Metrics;
use crate::status::{build_status, collect_observations};
use crate::supervisor::{Priority, Supervisor};
use crate::{NodeError, status};

/// Reports are read in groups, because a wake-up for each would cost more than handling it.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_EVENTS_PER_TICK: usize = 4096;
const LOG_INTERVAL_MS: u64 = 5_000;

pub(crate) struct Handles {
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub network: Network,
    pub finalized_events: broadcast::Sender<FinalizedEvent>,
    pub finalized_head: watch::Receiver<FinalizedHead>,
    pub health: Arc<HealthHandle>,
    pub report_exchange: Arc<Mutex<ReportExchange>>,
    pub status: Arc<status::Handles>,
    pub started_at: Instant,
}

#[derive(Default)]
pub(crate) struct HealthHandle {
    pub activity: Mutex<ActivityLog>,
    pub request_timer: RequestTimer,
}

pub(crate) fn start_health(
    handles: &Arc<Handles>,
    inbox: Inbox,
    runtime: &Handle,
) -> Result<(), NodeError> {
    let (shared, events) = (handles.clone(), handles.finalized_events.subscribe());
    handles.supervisor.spawn_task("sampler", runtime, run_sampler(shared.clone(), events));
    handles.supervisor.spawn_thread("health", Priority::Voting, move || {
        run_exchange(&shared, inbox);
        Ok(())
    })
}

fn run_exchange(handles: &Handles, mut inbox: Inbox) {
    let mut log_throttle = Throttle::after(get_time(handles.started_at), LOG_INTERVAL_MS);
    let mut logged = Vec::new();
    while !handles.supervisor.is_stopping() {
        let events = std::iter::from_fn(|| inbox.poll_receive(Waker::noop()));
        events.take(MAX_EVENTS_PER_TICK).for_each(|event| handle_event(handles, event));
        send_reports(handles);
        if log_throttle.try_acquire(get_time(handles.started_at), LOG_INTERVAL_MS) {
            let problems = build_status(&handles.status).problems;
            log_changes(&logged, &problems);
            logged = problems;
        }
        handles.supervisor.get_stop_receiver().recv_timeout(TICK_INTERVAL).ok();
    }
}

/// A peer that sends only malformed reports becomes unresponsive.
fn handle_event(handles: &Handles, event: Event) {
    let (now, height) = (get_time(handles.started_at), handles.finalized_head.borrow().height);
    let mut exchange = handles.report_exchange.lock();
    match event {
        Event::Link { peer, is_connected } => exchange.handle_link(peer, is_connected),
        Event::Frame { from, frame } => match borsh::from_slice(&frame) {
            Ok(message) => {
                handles.metrics.record_messages("received", "health", 1, frame.len());
                exchange.handle_message(now, from, message, height);
            }
            Err(error) => tracing::debug!(%from, %error, "peer sent a malformed health report"),
        },
    }
}

fn send_reports(handles: &Handles) {
    let observations = collect_observations(&handles.status);
    let finalized_height = handles.finalized_head.borrow().height;
    let report = Report { state: observations.state, finalized_height };
    let get_suspicion = |peer| Suspicion {
        is_banned: observations.banned.contains(&peer),
        is_paused: observations.paused.contains(&peer),
        has_duplicate_key: observations.duplicated.contains(&peer),
    };
    let messages =
        handles.report_exchange.lock().poll_messages(observations.now, report, get_suspicion);
    for (peer, message) in messages {
        let frame = encode(&message);
        handles.metrics.record_messages("sent", "health", 1, frame.len());
        handles.network.send(&[peer], Lane::Health, frame.into());
    }
}

fn log_changes(previous: &[Diagnosis], current: &[Diagnosis]) {
    for Diagnosis { kind, is_critical, message, .. } in current {
        if !previous.iter().any(|old| (&old.kind, &old.is_critical) == (kind, is_critical)) {
            tracing::warn!(kind = <&str>::from(kind), is_critical, "{message}");
        }
    }
    for Diagnosis { kind, .. } in previous {
        if current.iter().all(|new| new.kind != *kind) {
            tracing::info!(kind = <&str>::from(kind), "a problem has ended");
        }
    }
}
