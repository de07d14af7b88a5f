//! What each rules version allows. The descriptor of an epoch selects the version.
//!
//! Each version accepts every request that the client library signs under the previous one, so such
//! a request stays valid across a seal.

use crate::limits::{
    CIRCUIT_1_PARAMETERS, MAX_REQUEST_OPERATIONS, RULES_VERSION, TEST_RULES_REQUEST_OPERATIONS,
    TEST_RULES_VERSION,
};
use crate::{Digest, Operation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    pub version: u16,
    pub allows_circuit_1: bool,
    pub max_request_operations: usize,
    /// Whether a restart makes the requests with keys name the new timeline.
    pub binds_timeline: bool,
    /// Whether a request's id must name its expiry.
    pub binds_request_id: bool,
    /// Whether a leader adds a [`BatchSalt`](crate::BatchSalt), and the lane `rows` holds the requests with
    /// row guards.
    pub salts_batches: bool,
    /// The number of rounds by which a validator's votes may run ahead of the certificates (rule S8).
    pub pipeline_depth: u64,
    /// Whether the row of a new grant proves that its signer owns the account.
    pub proves_grant_owners: bool,
    /// Whether a restart has [`RestartEffects`](crate::RestartEffects) on grants and notices.
    pub applies_restarts: bool,
    /// See [`GrantId::compute_from_key`](crate::GrantId::compute_from_key) and
    /// [`GrantId::with_terms`](crate::GrantId::with_terms).
    pub derives_grant_ids_from_keys: bool,
}

const RULES_1: Rules = Rules {
    version: 1,
    allows_circuit_1: true,
    max_request_operations: MAX_REQUEST_OPERATIONS,
    binds_timeline: false,
    binds_request_id: false,
    salts_batches: false,
    pipeline_depth: 0,
    proves_grant_owners: false,
    applies_restarts: false,
    derives_grant_ids_from_keys: false,
};
const RULES_2: Rules = Rules {
    version: 2,
    allows_circuit_1: false,
    binds_timeline: true,
    binds_request_id: true,
    salts_batches: true,
    pipeline_depth: 2,
    ..RULES_1
};
const RULES_3: Rules = Rules {
    version: 3,
    proves_grant_owners: true,
    applies_restarts: true,
    derives_grant_ids_from_keys: true,
    ..RULES_2
};
const TEST_RULES: Rules = Rules {
    version: TEST_RULES_VERSION,
    max_request_operations: TEST_RULES_REQUEST_OPERATIONS,
    ..RULES_3
};
static RULES_TABLE: [Rules; 4] = [RULES_1, RULES_2, RULES_3, TEST_RULES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RulesError {
    #[error(
        "rules version {0} is unknown: this release has versions 1 to {RULES_VERSION}; install a \
         later release"
    )]
    UnknownVersion(u16),
    #[error("rules version {0} needs circuit 2, but the ledger runs circuit 1")]
    Circuit(u16),
    #[error("this needs rules version {required}, but the ledger has version {active}")]
    NotActive { required: u16, active: u16 },
}

impl Rules {
    pub fn find(version: u16) -> Result<&'static Self, RulesError> {
        let rules = RULES_TABLE.iter().find(|rules| rules.version == version);
        rules.ok_or(RulesError::UnknownVersion(version))
    }

    /// The latest rules version for the circuit with `proof_parameters`.
    pub fn get_latest_version(proof_parameters: Digest) -> u16 {
        let is_usable = |rules: &&Self| {
            rules.version <= RULES_VERSION && rules.check_circuit(proof_parameters).is_ok()
        };
        RULES_TABLE.iter().rfind(is_usable).unwrap_or(&RULES_1).version
    }

    pub fn check_circuit(&self, proof_parameters: Digest) -> Result<(), RulesError> {
        let is_allowed = self.allows_circuit_1 || proof_parameters != CIRCUIT_1_PARAMETERS;
        is_allowed.then_some(()).ok_or(RulesError::Circuit(self.version))
    }

    /// Checks that these rules accept an operation or field that version `required` introduced.
    pub fn check_active(&self, required: u16) -> Result<(), RulesError> {
        let active = self.version;
        (required <= active).then_some(()).ok_or(RulesError::NotActive { required, active })
    }
}

impl Operation {
    /// The first rules version that accepts the operation.
    pub fn get_rules_version(&self) -> u16 {
        match self {
            Self::Transfer(_) | Self::OpenAccount => 1,
            Self::DelegatedTransfer { .. } | Self::CreateGrant { .. } | Self::EndGrant(_) => 2,
            Self::RenewGrant { .. } => 3,
        }
    }
}
