//! Fills its links with junk proofs that are small enough not to justify a ban.

use rand::RngExt;
use silverbrook_broadcast::{BroadcastMessage, Topic, get_max_direct_bytes};
use silverbrook_replica::Message;
use silverbrook_types::BlockId;

use super::Strategy;
use crate::attacker::Attacker;

/// The size of a real proof. Several pieces replace each one that `junk-proofs` would send.
const PROOF_BYTES: usize = 330_000;
/// Bounds the adversary's own work, which is per message.
const MAX_PIECE_COUNT: usize = 4;

pub struct SmallJunk;

impl Strategy for SmallJunk {
    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let length = get_max_direct_bytes(&attacker.context.committee).min(PROOF_BYTES);
        let topic = Topic::Proof(attacker.status.ordered_height, BlockId(attacker.rng.random()));
        let junk = Message::Broadcast(BroadcastMessage::Direct { topic, payload: vec![0; length] });
        let piece_count = (PROOF_BYTES / length).min(MAX_PIECE_COUNT);
        attacker.flood_peers(piece_count * attacker.junk_proof_count, &junk);
    }
}
