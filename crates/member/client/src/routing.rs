//! Which validator to call next.
//!
//! [`Suspensions`] holds evidence against validators, and is shared by all clients of a process. A
//! [`Route`] holds one client's order of preference. Its first validator is the client's *own*, which
//! gives the member a share of its own. A slow response is no reason to leave that one, because the
//! whole ledger may be slow. A route that leaves a validator moves to one that has just given a result,
//! and returns to its own only once that has answered a copy of a call in time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use silverbrook_hedging::{CopyBudget, MIN_FAILBACK_DELAY};
use silverbrook_types::ValidatorIndex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Endpoint;
use crate::backlog::Backlog;
use crate::certificates::SharedCertificate;
use crate::secondary::RouteSecondary;

/// The time away from the own validator doubles if the route leaves again within this, and up to it.
const MAX_FAILBACK_DELAY: Duration = Duration::from_secs(128);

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

pub(crate) struct Suspensions {
    entries: RwLock<Vec<Suspension>>,
    /// The highest verified certificate. Its signers were running, and the leader listened to them.
    certificate: Mutex<Option<SharedCertificate>>,
}

/// A fault, and the time at which it is forgotten.
type Suspension = Option<(Fault, Instant)>;

/// The validators of all known epochs that have a URL.
#[derive(Default)]
pub(crate) struct CallableValidators(RwLock<BTreeSet<ValidatorIndex>>);

pub(crate) struct Route {
    /// The preferred validator, then the others in an order of this route's own, so that the
    /// clients of a failed site spread evenly.
    order: RwLock<Arc<[ValidatorIndex]>>,
    /// Validators that join later are appended to `order`. `None` in a route to one validator.
    callable: Option<Arc<CallableValidators>>,
    /// The index in `order` at which selection starts.
    cursor: Mutex<usize>,
    /// The route moves to this validator if its own has still given no result by this time.
    own_deadline: Mutex<Option<(Instant, ValidatorIndex)>>,
    failback: Mutex<Failback>,
    last_probe: Mutex<Instant>,
    /// Wakes the outstanding calls when the cursor moves past a slow validator.
    pub(crate) skips: Notify,
    pub(crate) backlog: Arc<Backlog>,
    pub(crate) secondary: RouteSecondary,
    /// The time of the next call to the secondary, if all had been made at the highest rate.
    pub(crate) secondary_call_due_at: Mutex<Instant>,
    pub(crate) copy_budget: Mutex<CopyBudget>,
}

#[derive(Default)]
struct Failback {
    /// The next trial call of the own validator, while the route is away from it.
    check_at: Option<Instant>,
    /// The last return, and the delay that preceded it.
    returned_at: Option<Instant>,
    delay: Duration,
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
        Self { entries: RwLock::new(vec![None; validator_count]), certificate: Mutex::default() }
    }

    pub(crate) fn observe_certificate(&self, certificate: &SharedCertificate) {
        let mut highest = self.certificate.lock();
        if highest
            .as_ref()
            .is_none_or(|known| known.statement.height < certificate.statement.height)
        {
            *highest = Some(certificate.clone());
        }
    }

    pub(crate) fn get_highest_certificate(&self) -> Option<SharedCertificate> {
        self.certificate.lock().clone()
    }

    pub(crate) fn suspend_validator(&self, validator: ValidatorIndex, fault: Fault) {
        if self.get_fault(validator) <= Some(fault) {
            self.entries.write()[validator.as_usize()] =
                Some((fault, Instant::now() + fault.get_duration()));
        }
    }

    pub(crate) fn get_fault(&self, validator: ValidatorIndex) -> Option<Fault> {
        get_active_fault(self.entries.read()[validator.as_usize()], Instant::now())
    }
}

fn get_active_fault(suspension: Suspension, now: Instant) -> Option<Fault> {
    suspension.filter(|&(_, end)| now < end).map(|(fault, _)| fault)
}

impl CallableValidators {
    pub(crate) fn add_endpoints(&self, endpoints: &[Endpoint]) {
        let indices = (0..).map(ValidatorIndex).zip(endpoints);
        let callable = indices.filter_map(|(index, endpoint)| endpoint.has_url().then_some(index));
        self.0.write().extend(callable);
    }
}

impl Route {
    pub(crate) fn with_failover(
        preferred: ValidatorIndex,
        callable: &Arc<CallableValidators>,
    ) -> Self {
        let first = callable.0.read().contains(&preferred).then_some(preferred);
        Self::new(first.into_iter().collect(), Some(callable.clone()))
    }

    pub(crate) fn pin_validator(validator: ValidatorIndex) -> Self {
        Self::new([validator].into(), None)
    }

    /// A route with the same order, and a cursor of its own.
    pub(crate) fn copy_order(&self) -> Self {
        Self::new(self.list_validators(), self.callable.clone())
    }

    fn new(order: Arc<[ValidatorIndex]>, callable: Option<Arc<CallableValidators>>) -> Self {
        let now = Instant::now();
        Self {
            order: RwLock::new(order),
            callable,
            cursor: Mutex::new(0),
            own_deadline: Mutex::default(),
            failback: Mutex::default(),
            last_probe: Mutex::new(now),
            skips: Notify::new(),
            backlog: Arc::default(),
            secondary: RouteSecondary::default(),
            secondary_call_due_at: Mutex::new(now),
            copy_budget: Mutex::default(),
        }
    }

    /// Whether the caller has chosen a single validator.
    pub(crate) fn is_pinned(&self) -> bool {
        self.callable.is_none()
    }

    pub(crate) fn list_validators(&self) -> Arc<[ValidatorIndex]> {
        let order = self.order.read().clone();
        let callable = self.callable.as_ref().map(|callable| callable.0.read());
        let Some(callable) = callable.filter(|callable| callable.len() > order.len()) else {
            return order;
        };
        let mut order = self.order.write();
        let mut added = Vec::from_iter(callable.iter().filter(|index| !order.contains(index)));
        added.shuffle(&mut rand::rng());
        *order = order.iter().chain(added).copied().collect();
        order.clone()
    }

    /// The validator at the cursor, or else the next signer of the highest certificate, if it is not
    /// suspended. Otherwise the first of the least suspect.
    pub(crate) fn select_validator(
        &self,
        suspensions: &Suspensions,
        is_excluded: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<ValidatorIndex> {
        let start = *self.cursor.lock();
        let order = self.list_validators();
        let rotated = order[start..].iter().chain(&order[..start]).copied();
        let candidates = rotated.filter(|&validator| !is_excluded(validator));
        // In an outage every retry scans all validators, so the lock and the clock are read once.
        let (entries, now) = (suspensions.entries.read(), Instant::now());
        let get_fault =
            |validator: &ValidatorIndex| get_active_fault(entries[validator.as_usize()], now);
        let certificate = suspensions.get_highest_certificate();
        let is_preferred = |validator: ValidatorIndex| {
            validator == order[start]
                || certificate
                    .as_ref()
                    .is_none_or(|certificate| certificate.signers.contains(validator))
        };
        let preferred = candidates
            .clone()
            .find(|candidate| is_preferred(*candidate) && get_fault(candidate).is_none());
        preferred.or_else(|| candidates.min_by_key(get_fault))
    }

    /// Moves the cursor past `validator`, unless it is no longer the first choice.
    pub(crate) fn skip_validator(&self, validator: ValidatorIndex, suspensions: &Suspensions) {
        if let Some(next) = self.select_validator(suspensions, |other| other == validator) {
            self.substitute_validator(validator, next, suspensions);
        }
    }

    /// Moves the cursor from `validator` to `substitute`, unless `validator` is no longer the first
    /// choice.
    pub(crate) fn substitute_validator(
        &self,
        validator: ValidatorIndex,
        substitute: ValidatorIndex,
        suspensions: &Suspensions,
    ) {
        if self.select_validator(suspensions, |_| false) == Some(validator)
            && let Some(index) =
                self.list_validators().iter().position(|&other| other == substitute)
        {
            *self.cursor.lock() = index;
            self.skips.notify_waiters();
        }
    }

    /// `winner` has given a result. The cursor moves there from a suspended validator, which would
    /// otherwise be the first choice again after its suspension, without any sign that it has recovered.
    pub(crate) fn follow_winner(&self, winner: ValidatorIndex, suspensions: &Suspensions) {
        let (cursor, order) = (*self.cursor.lock(), self.list_validators());
        if order[cursor] != winner
            && let Some(fault) = suspensions.get_fault(order[cursor])
            && suspensions.get_fault(winner).is_none()
            && let Some(index) = order.iter().position(|&other| other == winner)
        {
            *self.cursor.lock() = index;
            // A prompt failure has cost little, so it does not lengthen the time away.
            if (cursor, fault) == (0, Fault::Unavailable) {
                self.failback.lock().check_at.get_or_insert_with(Instant::now);
            }
        }
    }

    pub(crate) fn is_own(&self, validator: ValidatorIndex) -> bool {
        self.order.read().first() == Some(&validator)
    }

    /// An earlier deadline stays, until `None` removes it.
    pub(crate) fn set_own_deadline(&self, deadline: Option<(Instant, ValidatorIndex)>) {
        let mut own_deadline = self.own_deadline.lock();
        *own_deadline = deadline.map(|deadline| own_deadline.unwrap_or(deadline));
    }

    pub(crate) fn check_own_deadline(&self, suspensions: &Suspensions) {
        let expired = self.own_deadline.lock().take_if(|(deadline, _)| *deadline <= Instant::now());
        if let Some((_, winner)) = expired {
            self.substitute_validator(self.list_validators()[0], winner, suspensions);
        }
    }

    /// The own validator, if the route is away from it and a trial call is due.
    pub(crate) fn claim_failback(&self, suspensions: &Suspensions) -> Option<ValidatorIndex> {
        let (own, now) = (*self.order.read().first()?, Instant::now());
        let is_away = match suspensions.get_fault(own) {
            None => *self.cursor.lock() != 0,
            Some(Fault::Silent) => true,
            Some(Fault::Unavailable | Fault::Lied) => false,
        };
        let Failback { check_at, returned_at, delay } = &mut *self.failback.lock();
        if is_away && check_at.is_none() {
            let is_repeated = returned_at.is_some_and(|time| now < time + MAX_FAILBACK_DELAY);
            *delay =
                (*delay * 2 * is_repeated.into()).clamp(MIN_FAILBACK_DELAY, MAX_FAILBACK_DELAY);
            *check_at = Some(now + *delay);
        }
        let check_at = check_at.as_mut().filter(|check_at| is_away && now >= **check_at)?;
        *check_at = now + MIN_FAILBACK_DELAY;
        Some(own)
    }

    /// The `own` validator of [`Self::claim_failback`] has passed its trial.
    pub(crate) fn return_to_own(&self, own: ValidatorIndex, suspensions: &Suspensions) {
        suspensions.entries.write()[own.as_usize()].take_if(|(fault, _)| *fault == Fault::Silent);
        self.secondary.record_return();
        *self.cursor.lock() = 0;
        let mut failback = self.failback.lock();
        (failback.check_at, failback.returned_at) = (None, Some(Instant::now()));
    }

    /// True at most once in each `interval`.
    pub(crate) fn claim_probe(&self, interval: Duration) -> bool {
        let mut last_probe = self.last_probe.lock();
        let is_due = last_probe.elapsed() >= interval;
        if is_due {
            *last_probe = Instant::now();
        }
        is_due
    }
}
