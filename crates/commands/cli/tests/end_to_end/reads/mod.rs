//! Reads and audits give a true and complete answer, or fail.

mod verified_height;
