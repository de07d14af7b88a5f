//! Which validator to call next.
//!
//! [`Suspensions`] holds evidence against validators, and is shared by all clients of a process. A
//! [`Route`] holds one client's order of preference. A slow response is not evidence, because the
//! whole ledger may be slow, so it only advances the route.

use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use silverbrook_types::{Committee, ValidatorIndex};
use tokio::time::Instant;

/// A route returns to its first validator this long after it last advanced.
const FAILBACK_DELAY: Duration = Duration::from_secs(300);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// In increasing order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fault {
    /// Failed promptly, so trying it again costs little.
    Unavailable,
    /// Gave no response although another validator did.
    Silent,
    /// Sent a response that does not verify.
    Lied,
}

pub(crate) struct Suspensions(RwLock<Vec<Suspension>>);

/// A fault, and the time at which it is forgotten.
type Suspension = Option<(Fault, Instant)>;

pub(crate) struct Route {
    /// The preferred validator, then the others in an order of this route's own, so that the
    /// clients of a failed site spread evenly.
    order: Vec<ValidatorIndex>,
    /// The index in `order` at which selection starts, and when it was set.
    cursor: Mutex<(usize, Instant)>,
    last_probe: Mutex<Instant>,
}

impl Fault {
    fn get_duration(self) -> Duration {
        Duration::from_secs(match self {
            Self::Unavailable => 2,
            Self::Silent => 120,
            Self::Lied => 600,
        })
    }
}

impl Suspensions {
    pub(crate) fn new(validator_count: usize) -> Self {
        Self(RwLock::new(vec![None; validator_count]))
    }

    pub(crate) fn suspend_validator(&self, validator: ValidatorIndex, fault: Fault) {
        if self.get_fault(validator) <= Some(fault) {
            self.0.write()[validator.as_usize()] =
                Some((fault, Instant::now() + fault.get_duration()));
        }
    }

    pub(crate) fn get_fault(&self, validator: ValidatorIndex) -> Option<Fault> {
        get_active_fault(self.0.read()[validator.as_usize()], Instant::now())
    }
}

fn get_active_fault(suspension: Suspension, now: Instant) -> Option<Fault> {
    suspension.filter(|&(_, end)| now < end).map(|(fault, _)| fault)
}

impl Route {
    pub(crate) fn with_failover(preferred: ValidatorIndex, committee: &Committee) -> Self {
        let mut order: Vec<_> = committee.validators().collect();
        order.swap(0, preferred.as_usize());
        order[1..].shuffle(&mut rand::rng());
        Self::new(order)
    }

    pub(crate) fn new(order: Vec<ValidatorIndex>) -> Self {
        let now = Instant::now();
        Self { order, cursor: Mutex::new((0, now)), last_probe: Mutex::new(now) }
    }

    pub(crate) fn validators(&self) -> &[ValidatorIndex] {
        &self.order
    }

    /// The first validator from the cursor on that is not suspended, or else the least suspect.
    pub(crate) fn select_validator(
        &self,
        suspensions: &Suspensions,
        is_excluded: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        let (index, set_at) = *self.cursor.lock();
        let start = if set_at.elapsed() < FAILBACK_DELAY { index } else { 0 };
        let rotated = self.order[start..].iter().chain(&self.order[..start]).copied();
        let candidates = rotated.filter(|&validator| !is_excluded(validator));
        // In an outage every retry scans all validators, so the lock and the clock are read once.
        let (entries, now) = (suspensions.0.read(), Instant::now());
        let get_fault =
            |validator: &ValidatorIndex| get_active_fault(entries[validator.as_usize()], now);
        let unsuspended = candidates.clone().find(|validator| get_fault(validator).is_none());
        unsuspended.or_else(|| candidates.min_by_key(get_fault))
    }

    /// Moves the cursor past `validator`, unless it is no longer the first choice.
    pub(crate) fn skip_validator(&self, validator: ValidatorIndex, suspensions: &Suspensions) {
        self.move_cursor(validator, (validator, 1), suspensions);
    }

    /// Moves the cursor from `validator` to `substitute`, unless `validator` is no longer the first
    /// choice.
    pub(crate) fn substitute_validator(
        &self,
        validator: ValidatorIndex,
        substitute: ValidatorIndex,
        suspensions: &Suspensions,
    ) {
        self.move_cursor(validator, (substitute, 0), suspensions);
    }

    fn move_cursor(
        &self,
        from: ValidatorIndex,
        (to, offset): (ValidatorIndex, usize),
        suspensions: &Suspensions,
    ) {
        if self.select_validator(suspensions, |_| false) == Some(from)
            && let Some(index) = self.order.iter().position(|&other| other == to)
        {
            *self.cursor.lock() = ((index + offset) % self.order.len(), Instant::now());
        }
    }

    /// True at most once in each [`PROBE_INTERVAL`].
    pub(crate) fn claim_probe(&self) -> bool {
        let mut last_probe = self.last_probe.lock();
        let is_due = last_probe.elapsed() >= PROBE_INTERVAL;
        if is_due {
            *last_probe = Instant::now();
        }
        is_due
    }
}
