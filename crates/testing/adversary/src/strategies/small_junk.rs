//! Fills its links with small junk broadcasts, which never justify a ban.

use silverbrook_broadcast::PayloadKind;

use super::Strategy;
use crate::attacker::Attacker;

const PIECE_BYTES: usize = 16 << 10;
/// Pieces for each proof that `junk-proofs` would send. It bounds the adversary's own work.
const PIECE_COUNT: usize = 4;

pub struct SmallJunk;

impl Strategy for SmallJunk {
    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let height = attacker.status.ordered_height;
        let junk = attacker.create_broadcast(PayloadKind::Proof, height, vec![0; PIECE_BYTES]);
        attacker.flood_peers(PIECE_COUNT * attacker.junk_proof_count, &junk);
    }
}
