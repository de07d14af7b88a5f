//! The CSV files that the commands read and write.

pub mod accounts;
mod reader;
pub mod receipts;
pub mod transfers;
