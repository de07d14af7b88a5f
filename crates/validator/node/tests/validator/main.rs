//! Real validators in this process, with real sockets, disks and proofs, driven over HTTP.

mod aggregation;
mod aggregation_lag;
mod cluster;
mod history;
mod lanes;
mod lifecycle;
mod limits;
mod operator;
mod requests;
mod routes;

/// As in the binary. The system's allocator keeps each aggregation job's memory in that thread's arena.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
