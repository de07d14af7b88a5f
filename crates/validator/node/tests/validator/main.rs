//! Real validators in this process, with real sockets, disks and proofs, driven over HTTP.

mod aggregation;
mod cluster;
mod fuzz;
mod history;
mod lanes;
mod lifecycle;
mod limits;
mod operator;
mod requests;
mod routes;
