//! The label of a validator's site: the lowest that a validator nearby has drawn (rule B1).
//!
//! A label carries the time since it left the validator that drew it. So one that a short round trip
//! has once taken to another site expires there.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::Time;

/// An older label is not adopted. Within a site, a label spreads in a few seconds.
const MAX_AGE_SECONDS: u8 = 60;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteLabel {
    value: [u8; 3],
    /// Rounded up, so that peers cannot keep a label young by passing it around.
    age_seconds: u8,
}

#[derive(Clone, Copy)]
pub struct SiteTracker {
    drawn: SiteLabel,
    /// The label of a nearby peer, and its arrival on the monotonic clock.
    adopted: Option<(SiteLabel, u64)>,
}

impl SiteLabel {
    pub fn get_value(&self) -> u32 {
        let [high, middle, low] = self.value;
        u32::from_be_bytes([0, high, middle, low])
    }
}

impl SiteTracker {
    pub fn new(random_value: u32) -> Self {
        let [value @ .., _] = random_value.to_be_bytes();
        Self { drawn: SiteLabel { value, age_seconds: 0 }, adopted: None }
    }

    pub fn get_label(&self, now: Time) -> SiteLabel {
        let Some((label, arrival_ms)) = self.adopted else { return self.drawn };
        let age_seconds = u64::from(label.age_seconds) + now.since(arrival_ms) / 1000 + 1;
        SiteLabel { age_seconds: age_seconds.try_into().unwrap_or(u8::MAX), ..label }
    }

    /// An expired label ends only here, so a validator keeps it while load slows all its round trips.
    pub fn record_nearby_label(&mut self, now: Time, label: SiteLabel) {
        if self.get_label(now).age_seconds > MAX_AGE_SECONDS {
            self.adopted = None;
        }
        let own = self.get_label(now);
        if label.age_seconds < MAX_AGE_SECONDS
            && (label.value, label.age_seconds + 1) < (own.value, own.age_seconds)
        {
            self.adopted = Some((label, now.monotonic_ms));
        }
    }
}
