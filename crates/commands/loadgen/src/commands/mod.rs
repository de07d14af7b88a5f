//! One module per command. Each has an `Arguments` struct with a `run` method.

pub mod bench;
pub mod replay;
