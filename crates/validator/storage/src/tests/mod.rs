//! Tests of whole data directories. They are inside the crate so that they can make writes fail.

mod archive_claims;
mod archives;
mod backups;
mod balance_tables;
mod clock_steps;
mod crashes;
mod damage;
pub(crate) mod faults;
mod fixture;
mod fuzz;
mod lanes;
mod last_copies;
mod lost_files;
mod own_log;
mod queries;
mod random_faults;
mod restarts;
mod retention;
mod scan;
mod validator;
