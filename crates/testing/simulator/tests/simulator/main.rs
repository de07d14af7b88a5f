//! The simulated scenarios, and the model check.

mod accusations;
mod adversaries;
mod aggregation;
mod bounds;
mod catch_up;
mod collectors;
mod collusion;
mod epochs;
mod faults;
mod fuzz;
mod gates;
mod grants;
mod leaders;
mod model_check;
mod overload;
mod pipelining;
mod planted_bugs;
mod provers;
mod reports;
mod review;
mod steal;
mod support;
mod timestamps;
mod vote_only;
