//! Decides at which URL each validator is called.
//!
//! Retired keys can sign addresses too, so an address is *confirmed* only once validators at addresses
//! that were confirmed before, or configured, have confirmed the epoch. Until then it replaces no
//! confirmed one, which [`crate::confirmation`] keeps asking for later seals.

use silverbrook_types::{AddressBook, AddressRecord, Signed, ValidatorIndex};

use crate::Client;
use crate::confirmation::AddressKind;

/// The validators' published addresses that a client has verified.
#[derive(Clone, Debug, Default)]
pub struct KnownAddresses {
    pub confirmed: AddressBook,
    /// Also has the unconfirmed addresses.
    pub latest: AddressBook,
}

impl Client {
    pub fn get_addresses(&self) -> AddressBook {
        self.shared.addresses.lock().latest.clone()
    }

    pub fn get_known_addresses(&self) -> KnownAddresses {
        self.shared.addresses.lock().clone()
    }

    /// Takes the result of [`Self::get_known_addresses`] of an earlier client of this ledger.
    pub fn restore_addresses(&self, addresses: KnownAddresses) {
        *self.shared.addresses.lock() = addresses;
        self.merge_addresses(Vec::new());
    }

    pub(crate) fn merge_addresses(&self, records: Vec<Signed<AddressRecord>>) {
        let KnownAddresses { confirmed, latest } = &mut *self.shared.addresses.lock();
        latest.merge_records(&self.epochs().get_latest(), records);
        let kind = self.get_confirming_address_kind();
        if kind == AddressKind::Confirmed && self.has_recent_epochs() {
            confirmed.clone_from(latest);
        }
        for (endpoint, validator) in self.endpoints().iter().zip((0..).map(ValidatorIndex)) {
            let [confirmed, latest] = [&*confirmed, &*latest]
                .map(|book| book.get_record(validator).map(|record| &record.value));
            if endpoint.has_url() || self.shared.calls_all_validators {
                endpoint.set_urls(confirmed, latest, kind);
            }
        }
        self.shared.callable.add_endpoints(self.endpoints());
    }
}
