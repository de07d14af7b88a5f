//! Epochs: how keys, members and rules change while the genesis root stays the same.
//!
//! Admin keys approve a [`ChangeProposal`]. A [`Seal`] orders approved changes as the last height of
//! an epoch, and yields the next [`EpochDescriptor`]. An [`EpochHistory`] follows the certified seals
//! from genesis, so it knows which keys may sign for each height.

mod addresses;
mod authorization;
mod change;
mod clock;
mod descriptor;
mod error;
mod history;
mod key_history;
mod membership;
mod seal;
mod timeline;
mod unfinalized;

pub use addresses::*;
pub use change::*;
pub use clock::*;
pub use descriptor::*;
pub use error::*;
pub use history::*;
pub(crate) use key_history::KeyHistory;
pub use membership::*;
pub use seal::*;
pub use timeline::*;
pub use unfinalized::*;
