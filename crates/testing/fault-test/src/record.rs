//! Everything that the clients of one run sent and got back. Times are Unix milliseconds.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_api::{AccountTable, Certified};
use silverbrook_types::{
    AbsenceStatement, Account, AccountId, Amount, CertifiedSeal, Digest, FinalityCertificate,
    FinalityHeader, GenesisDescriptor, Height, Receipt, SignedRequest, ValidatorIndex,
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub genesis: GenesisDescriptor,
    /// The epoch chain at the end of the run.
    pub seals: Vec<CertifiedSeal>,
    /// The state before the first request.
    pub initial_state: Certified<AccountTable>,
    /// Validators that were started to misbehave. Their direct responses are not recorded.
    pub byzantine: Vec<ValidatorIndex>,
    pub requests: Vec<SentRequest>,
    pub submissions: Vec<Submission>,
    pub reads: Vec<Read>,
    pub outages: Vec<Outage>,
    /// The times at which a stopped validator's disk was wiped, rolled back or damaged. `None` if the
    /// faults were caused from outside.
    pub disk_losses: Option<Vec<(ValidatorIndex, u64)>>,
    /// What each honest validator served after the faults ended.
    pub final_views: Vec<FinalView>,
    /// Waits that timed out although no fault was active, and validators that exited by themselves.
    pub failures: Vec<String>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SentRequest {
    pub signed: SignedRequest,
    /// The signature or the expiry is invalid, so no batch may hold the request.
    pub is_forged: bool,
    /// No validator had the request before this time.
    pub created_ms: u64,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// `None` for a call through the client library, which verifies and fails over.
    pub validator: Option<ValidatorIndex>,
    pub start_ms: u64,
    pub end_ms: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub request_index: usize,
    pub call: Call,
    pub response: Response,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Saved(Box<Certified<Receipt>>),
    /// One validator's statement.
    Absent(AbsenceStatement),
    /// The client library's verdict, from `f + 1` statements.
    Expired,
    /// The client library had no verdict before its timeout.
    Unknown(String),
    Pending,
    Refused {
        code: String,
        has_retry_delay: bool,
    },
    /// The connection failed, or the call timed out.
    Unreachable,
    Malformed(String),
}

/// A read that returned a value.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub call: Call,
    pub min_height: Height,
    pub id: AccountId,
    pub certificate: FinalityCertificate,
    /// The content that the Merkle path proves, or why the path is invalid.
    pub account: Result<Option<Account>, String>,
}

/// An interval throughout which no quorum was running and connected.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outage {
    pub start_ms: u64,
    pub end_ms: u64,
    /// Honest validators that clients could reach meanwhile.
    pub reachable: Vec<ValidatorIndex>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct FinalView {
    pub validator: ValidatorIndex,
    pub state: Certified<AccountTable>,
    /// Consecutive, from the height of the initial state.
    pub headers: Vec<FinalityHeader>,
    /// The result of verifying its audit bundle with only the genesis root.
    pub audit: Result<Audit, String>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Audit {
    pub height: Height,
    pub header_digest: Digest,
    pub total_supply: Amount,
}

impl Record {
    pub fn new(genesis: GenesisDescriptor, initial_state: Certified<AccountTable>) -> Self {
        Self {
            genesis,
            seals: Vec::new(),
            initial_state,
            byzantine: Vec::new(),
            requests: Vec::new(),
            submissions: Vec::new(),
            reads: Vec::new(),
            outages: Vec::new(),
            disk_losses: None,
            final_views: Vec::new(),
            failures: Vec::new(),
        }
    }

    pub fn list_honest_validators(&self) -> Vec<ValidatorIndex> {
        let validators = (0..self.genesis.members.len() as u16).map(ValidatorIndex);
        validators.filter(|validator| !self.byzantine.contains(validator)).collect()
    }

    pub fn iterate_receipts(&self) -> impl Iterator<Item = (&Submission, &Certified<Receipt>)> {
        self.submissions.iter().filter_map(|submission| match &submission.response {
            Response::Saved(receipt) => Some((submission, &**receipt)),
            _ => None,
        })
    }

    /// The certificate of each receipt and read, with the call that returned it.
    pub fn iterate_certificates(&self) -> impl Iterator<Item = (Call, &FinalityCertificate)> {
        let receipts = self.iterate_receipts().map(|(s, receipt)| (s.call, &receipt.certificate));
        receipts.chain(self.reads.iter().map(|read| (read.call, &read.certificate)))
    }

    /// Whether `validator` told a client during `outage` to wait or to retry later.
    pub fn has_reported_delay(&self, validator: ValidatorIndex, outage: &Outage) -> bool {
        self.submissions.iter().any(|Submission { call, response, .. }| {
            call.validator == Some(validator)
                && (outage.start_ms <= call.start_ms && call.end_ms <= outage.end_ms)
                && matches!(
                    response,
                    Response::Pending | Response::Refused { has_retry_delay: true, .. }
                )
        })
    }
}

impl Response {
    pub fn get_name(&self) -> &str {
        match self {
            Self::Saved(_) => "saved",
            Self::Absent(_) => "absent",
            Self::Expired => "expired",
            Self::Unknown(_) => "unknown",
            Self::Pending => "pending",
            Self::Refused { code, .. } => code,
            Self::Unreachable => "unreachable",
            Self::Malformed(_) => "malformed",
        }
    }
}

impl std::fmt::Display for Call {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.validator {
            Some(validator) => write!(formatter, "validator {validator} at {} ms", self.end_ms),
            None => write!(formatter, "the client library at {} ms", self.end_ms),
        }
    }
}
