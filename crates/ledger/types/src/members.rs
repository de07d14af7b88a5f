//! The members, which sign requests. Nothing here depends on who validates.

use std::sync::Arc;

use crate::keys::MemberPublicKeys;
use crate::{GenesisDescriptor, GenesisRoot, LedgerId, RequestScheme};

/// Cheap to clone.
#[derive(Clone)]
pub struct MemberRegistry {
    ledger: LedgerId,
    member_count: usize,
    scheme: Arc<dyn RequestScheme>,
}

impl MemberRegistry {
    pub fn new(genesis: &GenesisDescriptor) -> Self {
        let keys = Arc::new(MemberPublicKeys::new(&genesis.members));
        Self::with_scheme(LedgerId::new(genesis), genesis.members.len(), keys)
    }

    pub fn with_scheme(
        ledger: LedgerId,
        member_count: usize,
        scheme: Arc<dyn RequestScheme>,
    ) -> Self {
        Self { ledger, member_count, scheme }
    }

    pub fn genesis_root(&self) -> GenesisRoot {
        self.ledger.genesis_root
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn member_count(&self) -> usize {
        self.member_count
    }

    pub(crate) fn scheme(&self) -> &dyn RequestScheme {
        &*self.scheme
    }
}
