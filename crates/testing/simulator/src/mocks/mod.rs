//! Cheap substitutes for signatures, proofs and the executor. They exist only in this crate, and
//! charge the CPU time of the real operations to a [`CpuMeter`].

mod ledger;
mod proofs;
mod signatures;

use std::sync::atomic::{AtomicU64, Ordering};

pub use ledger::{ACCOUNTS_PER_MEMBER, Ledger};
pub use proofs::{MockProofSystem, ProofOracle};
pub use signatures::{
    MockEpoch, MockSignatureScheme, MockSigner, certify_by_all, create_committee, create_members,
    sign_request,
};

/// The modelled CPU time of one machine.
#[derive(Default)]
pub struct CpuMeter {
    total_us: AtomicU64,
}

impl CpuMeter {
    pub fn charge(&self, duration_us: u64) {
        self.total_us.fetch_add(duration_us, Ordering::Relaxed);
    }

    pub fn get_total_us(&self) -> u64 {
        self.total_us.load(Ordering::Relaxed)
    }
}
