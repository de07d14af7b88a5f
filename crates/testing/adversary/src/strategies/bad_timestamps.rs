//! Shifts its clock while it leads: just inside and far outside the tolerated drift, both ways.

use silverbrook_types::Time;

use super::Strategy;
use crate::attacker::Attacker;

const OFFSETS_MS: [i64; 5] = [1900, 2300, 30_000, -2900, -30_000];

pub struct BadTimestamps;

impl Strategy for BadTimestamps {
    fn get_time(&self, attacker: &Attacker) -> Time {
        let offset_ms = if attacker.is_leader() { attacker.select_variant(&OFFSETS_MS) } else { 0 };
        Time { unix_ms: attacker.now.unix_ms.saturating_add_signed(offset_ms), ..attacker.now }
    }
}
