//! Four `Consensus` instances with real keys. A test's prefix is the rule of `docs/protocol.md` that
//! it checks.

mod cluster;
mod pipelining;
mod rounds;
mod starts;
mod terms;
