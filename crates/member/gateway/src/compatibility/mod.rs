//! Readers of the data that earlier releases stored.

mod release1;
mod release1_journals;
mod unterminated_tokens;

pub(crate) use self::release1::{Location, Release1Store};
pub(crate) use self::unterminated_tokens::KnownTokens;
