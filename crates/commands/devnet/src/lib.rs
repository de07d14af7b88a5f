//! A test network in one directory: its files, its sizing and its processes.

#[cfg(feature = "adversary")]
mod byzantine;
pub mod command;
pub mod gateway;
mod generate;
pub mod ports;
mod sizing;
pub mod supervisor;
