//! Records what clients send to real validators and get back while faults occur, and checks the
//! record against the promises in `docs/concepts/guarantees.md`.
//!
//! Invariants: the recorder is the ledger's only writer, so it can rebuild every batch; responses
//! of single validators are stored unverified; the checks use no code of the executor.

mod check;
pub mod command;
mod disk;
mod high_water_mark;
mod injector;
mod payments;
mod record;
mod recorder;
mod requests;
mod traffic;
mod violation;
