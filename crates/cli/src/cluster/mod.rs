//! A test network in one directory: its files, its sizing and its processes.

pub mod directory;
pub mod generate;
pub mod ports;
pub mod sizing;
pub mod supervisor;
