//! Tests of whole data directories.

pub(crate) mod faults;
