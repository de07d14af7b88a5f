//! The messages with which a colluder makes honest validators pull or serve in vain.

use rand::seq::IndexedRandom;
use silverbrook_replica::{Message, PeerStatus, ReportId, StatusKind};
use silverbrook_types::{Digest, Height, ValidatorIndex};

use crate::Parameters;
use crate::attacker::Attacker;

/// The rate at which the leader admits notices of one reporter.
const NOTICE_INTERVAL_MS: u64 = 400;

pub struct ColludingRequester {
    parameters: Parameters,
    honest: Vec<ValidatorIndex>,
    last_status: Option<PeerStatus>,
    notice_slot: u64,
}

impl ColludingRequester {
    pub fn new(parameters: Parameters, honest: Vec<ValidatorIndex>) -> Self {
        Self { parameters, honest, last_status: None, notice_slot: 0 }
    }

    pub fn record_sent_message(&mut self, message: &Message) {
        if let Message::Status { status, .. } = message {
            self.last_status = Some((**status).clone());
        }
    }

    /// Call it only under an honest leader.
    pub fn handle_tick(&mut self, attacker: &mut Attacker) {
        self.send_false_notices(attacker);
        self.claim_false_height(attacker);
        self.flood_one_voter(attacker);
    }

    /// All colluders name the same reports.
    fn send_false_notices(&mut self, attacker: &mut Attacker) {
        let slot = attacker.now.unix_ms / NOTICE_INTERVAL_MS;
        if self.parameters.sends_false_notices > 0
            && std::mem::replace(&mut self.notice_slot, slot) != slot
        {
            let digest = Digest::compute("false notice", &slot);
            let reporters = attacker.context.committee.validators();
            let ids = reporters.map(|reporter| ReportId { cost: 1, reporter, digest }).collect();
            attacker.send(vec![attacker.status.leader], Message::Notice(ids));
        }
    }

    fn claim_false_height(&self, attacker: &mut Attacker) {
        let count = self.parameters.false_proved_height_count as usize;
        if let Some(status) = self.last_status.clone().filter(|_| count > 0) {
            let status = Box::new(PeerStatus { proved_height: Height(u64::MAX), ..status });
            let to = self.honest.sample(&mut attacker.rng, count).copied().collect();
            attacker.send(to, Message::Status { status, kind: StatusKind::Probe });
        }
    }

    fn flood_one_voter(&self, attacker: &mut Attacker) {
        if let Some(slot) = attacker.now.unix_ms.checked_div(self.parameters.pull_flood_ms) {
            let victim = self.honest[slot as usize % self.honest.len()];
            let height = Height(attacker.status.finalized_height.0.div_ceil(2));
            attacker.send(vec![victim], Message::HistoryRequest(height));
        }
    }
}
