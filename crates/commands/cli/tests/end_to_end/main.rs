//! The binary as its users run it, with real validator processes, sockets, disks and proofs.

mod access;
mod audited_history;
mod bad_input;
mod catch_up;
mod ceremony;
mod commands;
mod compatibility;
mod epochs;
mod faults;
mod gateway;
mod harness;
mod health;
mod host_names;
mod memory;
mod path_encoding;
mod payments;
mod reads;
mod recovery;
mod rules_2;
mod services;
mod settlement;
mod storage;
mod system_faults;
mod vote_only;
