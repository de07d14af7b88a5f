//! URL paths. A constant is the route template, and a `format_*` function fills it in.

use silverbrook_types::{AccountId, Epoch, Height, Lane, MemberIndex, RequestKey};

use crate::Cursor;

/// `POST` a Borsh `SignedRequest`, with `WaitQuery`. Returns a Borsh `RequestStatus`.
pub const REQUESTS: &str = "/v1/requests";
/// `GET` with `ReceiptQuery`. Returns a Borsh `Certified<Receipt>`.
pub const RECEIPT: &str = "/v1/members/{member}/requests/{id}/receipt";
/// `GET`. Returns a JSON `RequestRecord`.
pub const REQUEST: &str = "/v1/members/{member}/requests/{id}";
/// `GET` with `WaitQuery`. Returns a Borsh `Certified<CallReceipt>`.
pub const CALL_RECEIPT: &str = "/v1/members/{member}/calls/{position}/receipt";
/// `GET` with `LaneQuery`. Returns a Borsh `Certified<KeyPage>`.
pub const LANE: &str = "/v1/members/{member}/lanes/{lane}";
/// `GET` with `FeedQuery`. Returns a JSON `FeedPage`.
pub const FEED: &str = "/v1/members/{member}/feed";
/// `GET` with `LaneQuery`. Returns a Borsh `Certified<TransferPage>`.
pub const FEED_PROOF: &str = "/v1/members/{member}/feed/proof";
/// `POST` a Borsh `PaymentSearch`, with `WaitQuery`, to the member's validator. Returns Borsh `PaymentMatches`.
pub const PAYMENT_SEARCH: &str = "/v1/members/{member}/payments/search";
/// `GET` with `ReadQuery`. Returns a JSON `AccountRecord`.
pub const ACCOUNT: &str = "/v1/accounts/{account}";
/// `GET` with `ReadQuery`. Returns a Borsh `Certified<AccountProof>`.
pub const ACCOUNT_PROOF: &str = "/v1/accounts/{account}/proof";
/// `GET` with `StatementQuery`. Returns a JSON `StatementPage`, or CSV.
pub const STATEMENT: &str = "/v1/accounts/{account}/statement";
/// `GET` with `ReadQuery`. Returns a Borsh `Certified<AccountTable>`.
pub const ACCOUNTS: &str = "/v1/accounts";
/// `POST` a Borsh `GrantQuery`, with `ReadQuery`. Returns a Borsh `Certified<ProvedGrants>`.
pub const GRANT_PROOF: &str = "/v1/grants/proof";
/// `GET` with `ReadQuery`. Returns the Borsh `FinalityCertificate` of the last finalized height.
pub const CERTIFICATE: &str = "/v1/certificate";
/// Like [`CERTIFICATE`], but it may return a height below `min_height`.
pub const FINALIZED: &str = "/v1/finalized";
/// `POST` a Borsh `Request` of state sync, with `WaitQuery`. Returns a Borsh `Response`.
pub const SYNC: &str = "/v1/sync";
/// `GET` from a mirror. Returns a JSON page of all members' transfers.
pub const ALL_TRANSFERS: &str = "/v1/transfers";
/// `GET` with `TimeQuery`. Returns the Borsh `[FinalityCertificate; 2]` of the last height at or
/// before the time, and of the next height.
pub const HEIGHTS: &str = "/v1/heights";
/// `GET` with `WaitQuery`. Returns the Borsh `Certified<AccountTable>` of the height.
pub const PAST_ACCOUNTS: &str = "/v1/heights/{height}/accounts";
/// `GET` with `HeadersQuery`. Returns a Borsh `Vec<FinalityHeader>` of consecutive heights.
pub const HEADERS: &str = "/v1/headers";
/// `GET` with `HistoryPathQuery`. Returns the bytes of a history path.
pub const HISTORY_PATH: &str = "/v1/history-path";
/// `POST` a Borsh `HeightEvidence` in place of a token. Otherwise like [`HISTORY_PATH`].
pub const EVIDENCE_PATH: &str = "/v1/history-path/by-evidence";
/// `GET` with `from_epoch`. Returns the Borsh `EpochPage` that starts with that epoch's seal.
pub const EPOCHS: &str = "/v1/epochs";
/// `POST` a Borsh `ApprovedChange`, with `WaitQuery`. Returns nothing, once an epoch ends or the wait does.
pub const CHANGES: &str = "/v1/changes";
/// `GET`. Returns the name and status of each member, as JSON.
pub const MEMBERS: &str = "/v1/members";
/// `GET`. Returns the JSON `GenesisDescriptor`.
pub const GENESIS: &str = "/v1/genesis";
/// `GET` with `ReadQuery`. Returns the bytes of an audit bundle.
pub const AUDIT_BUNDLE: &str = "/v1/audit-bundle";
/// `GET`. Returns a JSON `NodeStatus`.
pub const STATUS: &str = "/v1/status";
/// `GET`. Returns a JSON `Activity`.
pub const ACTIVITY: &str = "/v1/status/activity";
/// `GET`. Returns the validator's TLS certificate, as PEM.
pub const TLS_CERTIFICATE: &str = "/v1/tls-certificate";
pub const OPENAPI: &str = "/openapi.json";
pub const METRICS: &str = "/metrics";
/// `GET`. Status 200 while the process serves HTTP.
pub const HEALTH: &str = "/health";
/// `GET`. Status 200 if the validator has no critical problem, otherwise 503 with the cause.
pub const READY: &str = "/ready";

pub fn format_epochs(known_epoch: Epoch) -> String {
    format!("{EPOCHS}?from_epoch={known_epoch}")
}

pub fn format_receipt(key: RequestKey) -> String {
    format!("{}/receipt", format_request(key))
}

pub fn format_request(key: RequestKey) -> String {
    format!("/v1/members/{}/requests/{}", key.member, key.id)
}

/// `position` is that of any operation of the call.
pub fn format_call_receipt(member: MemberIndex, position: Cursor) -> String {
    format!("/v1/members/{member}/calls/{position}/receipt")
}

pub fn format_lane(member: MemberIndex, lane: Lane) -> String {
    format!("/v1/members/{member}/lanes/{lane}")
}

pub fn format_feed(member: MemberIndex) -> String {
    format!("/v1/members/{member}/feed")
}

pub fn format_feed_proof(member: MemberIndex) -> String {
    format!("{}/proof", format_feed(member))
}

pub fn format_payment_search(member: MemberIndex) -> String {
    format!("/v1/members/{member}/payments/search")
}

pub fn format_account(account: AccountId) -> String {
    format!("{ACCOUNTS}/{account}")
}

pub fn format_account_proof(account: AccountId) -> String {
    format!("{ACCOUNTS}/{account}/proof")
}

pub fn format_past_accounts(height: Height) -> String {
    format!("{HEIGHTS}/{height}/accounts")
}

pub fn format_statement(account: AccountId) -> String {
    format!("{ACCOUNTS}/{account}/statement")
}
