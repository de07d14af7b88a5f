//! Each limit holds against a caller that does not cooperate, and spares the other callers.

mod connections;
mod frames;
mod harness;
mod memory;
