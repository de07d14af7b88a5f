//! Reads what earlier releases have left on the ledger.

pub(crate) mod preview;
pub(crate) mod release1;
