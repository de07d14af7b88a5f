//! Aggregation under virtual time. `--nocapture` prints the simulated lag and cost.

mod adversaries;
mod cancellation;
mod cluster;
mod fuzz;
mod limits;
mod load;
mod scenario;
mod search;
