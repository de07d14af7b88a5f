//! Makes single calls to the ledger, and appends each with its response to the record.

use std::time::{Duration, Instant};

use anyhow::Context;
use borsh::BorshDeserialize;
use parking_lot::Mutex;
use silverbrook_api::{AccountTable, Certified, RequestStatus, paths};
use silverbrook_audit::{MAX_BUNDLE_BYTES, verify_bundle};
use silverbrook_cli_support::history::retry_call;
use silverbrook_client::{CallError, Client, Completion, Endpoint, get_unix_time_ms};
use silverbrook_state::AccountProof;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{
    AccountId, FinalityCertificate, FinalityHeader, Height, SignedRequest, ValidatorIndex, encode,
};
use tokio::time::timeout;

use crate::record::{Audit, Call, FinalView, Read, Record, Response, SentRequest, Submission};
use crate::requests::MAX_GRANT_LIFETIME_MS;

/// The `wait_ms` of a call to a single validator.
const WAIT_MS: u64 = 500;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BODY_BYTES: usize = 4 << 30;

pub struct Recorder {
    pub client: Client,
    pub record: Mutex<Record>,
    /// Bound on each wait for something that must happen once the faults have ended.
    pub timeout: Duration,
    start: Instant,
    start_ms: u64,
}

impl Recorder {
    /// Reads the initial state. No other client may write from then on.
    pub async fn start_recording(
        client: Client,
        byzantine: Vec<ValidatorIndex>,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let table = client.get_all_accounts(Height(0), timeout).await?;
        if table.header().grant_root.is_some() {
            // The model starts without grants, so those of an earlier run have to expire.
            tokio::time::sleep(Duration::from_millis(MAX_GRANT_LIFETIME_MS + MAX_CLOCK_DRIFT_MS))
                .await;
        }
        let value = AccountTable {
            accounts: table.accounts().to_vec(),
            quotas: table.state().quotas().to_vec(),
        };
        let initial_state = Certified { certificate: table.certificate().clone(), value };
        let record = Record { byzantine, ..Record::new(client.genesis().clone(), initial_state) };
        let (start, start_ms) = (Instant::now(), get_unix_time_ms());
        Ok(Self { client, record: Mutex::new(record), timeout, start, start_ms })
    }

    /// Unix time that never steps backwards.
    pub fn get_time_ms(&self) -> u64 {
        self.start_ms + self.start.elapsed().as_millis() as u64
    }

    pub fn add_failure(&self, error: &anyhow::Error) {
        self.record.lock().failures.push(format!("{error:#}"));
    }

    /// Returns the request's index in the record.
    pub fn add_request(&self, signed: SignedRequest, is_forged: bool) -> usize {
        let requests = &mut self.record.lock().requests;
        requests.push(SentRequest { signed, is_forged, created_ms: self.get_time_ms() });
        requests.len() - 1
    }

    /// Submits through the client library until there is a verdict. Returns whether it is a receipt.
    pub async fn submit_with_failover(&self, client: &Client, request_index: usize) -> bool {
        let (signed, start_ms) = (self.get_request(request_index), self.get_time_ms());
        let remaining = Duration::from_millis(signed.request.expiry_ms.saturating_sub(start_ms));
        let response = match client.submit_request(signed, remaining + self.timeout).await {
            Completion::Saved(saved) => Response::Saved(Box::new(Certified {
                certificate: saved.receipt().certificate().clone(),
                value: saved.receipt().receipt().clone(),
            })),
            Completion::Expired => Response::Expired,
            Completion::Unknown { cause, .. } => Response::Unknown(cause),
        };
        let (call, is_saved) =
            (self.end_call(None, start_ms), matches!(response, Response::Saved(_)));
        self.record.lock().submissions.push(Submission { request_index, call, response });
        is_saved
    }

    /// Posts the request's bytes once to `validator`. Returns whether it sent a receipt or a
    /// statement of absence.
    pub async fn post_request(&self, validator: ValidatorIndex, request_index: usize) -> bool {
        let (body, start_ms) = (encode(&self.get_request(request_index)), self.get_time_ms());
        let path = format!("{}?wait_ms={WAIT_MS}", paths::REQUESTS);
        let post = self.get_endpoint(validator).post_borsh(&path, body.into());
        let response = match timeout(CALL_TIMEOUT, post).await {
            Ok(Ok(RequestStatus::Saved(receipt))) => Response::Saved(receipt),
            Ok(Ok(RequestStatus::Absent(statement))) => Response::Absent(statement.value),
            Ok(Ok(RequestStatus::Pending)) => Response::Pending,
            Ok(Err(CallError::Refused(problem))) => Response::Refused {
                code: format!("{:?}", problem.code),
                has_retry_delay: problem.retry_after_ms.is_some(),
            },
            Ok(Err(CallError::Invalid(error))) => Response::Malformed(error.to_string()),
            Ok(Err(CallError::Transport(_))) | Err(_) => Response::Unreachable,
        };
        let is_final = matches!(response, Response::Saved(_) | Response::Absent(_));
        let call = self.end_call(Some(validator), start_ms);
        let mut record = self.record.lock();
        if !record.byzantine.contains(&validator) {
            record.submissions.push(Submission { request_index, call, response });
        }
        is_final
    }

    pub async fn read_with_failover(&self, client: &Client, id: AccountId) {
        let (min_height, start_ms) = (Height(0), self.get_time_ms());
        if let Ok(verified) = client.get_account(id, min_height, CALL_TIMEOUT).await {
            let (certificate, account) = (verified.certificate().clone(), Ok(verified.account()));
            let call = self.end_call(None, start_ms);
            self.record.lock().reads.push(Read { call, min_height, id, certificate, account });
        }
    }

    pub async fn read_account(&self, validator: ValidatorIndex, id: AccountId, min_height: Height) {
        let path = paths::format_account_proof(id);
        let path = format!("{path}?min_height={min_height}&wait_ms={WAIT_MS}");
        let start_ms = self.get_time_ms();
        let get = self.get_endpoint(validator).get_borsh(&path, MAX_BODY_BYTES);
        if let Ok(Ok(Certified::<AccountProof> { certificate, value })) =
            timeout(CALL_TIMEOUT, get).await
        {
            let call = self.end_call(Some(validator), start_ms);
            let account = value.verify(certificate.statement.state_root, id);
            let account = account.map_err(|error| error.to_string());
            self.record.lock().reads.push(Read { call, min_height, id, certificate, account });
        }
    }

    /// Records the state, audit and headers of `validator`, at `min_height` or later.
    pub async fn read_final_view(
        &self,
        validator: ValidatorIndex,
        min_height: Height,
    ) -> anyhow::Result<()> {
        let query = format!("?min_height={min_height}");
        let state = self.fetch_value(validator, format!("{}{query}", paths::ACCOUNTS)).await?;
        let path = format!("{}{query}", paths::AUDIT_BUNDLE);
        let get = async || self.get_endpoint(validator).get_bytes(&path, MAX_BUNDLE_BYTES).await;
        let bundle = retry_call(self.timeout, get).await;
        let bundle = bundle.with_context(|| format!("{path} on validator {validator}"))?;
        let report = verify_bundle(self.client.committee().genesis_root(), &bundle);
        let audit = report.map_err(|error| error.to_string()).map(|report| Audit {
            height: report.height,
            header_digest: report.header_digest,
            total_supply: report.total_supply,
        });

        let head: FinalityCertificate =
            self.fetch_value(validator, format!("{}{query}", paths::CERTIFICATE)).await?;
        let first_height = self.record.lock().initial_state.certificate.statement.height;
        let mut headers = Vec::new();
        while first_height + headers.len() as u64 <= head.statement.height {
            let path = format!("{}?from={}", paths::HEADERS, first_height + headers.len() as u64);
            let page: Vec<FinalityHeader> = self.fetch_value(validator, path).await?;
            anyhow::ensure!(!page.is_empty(), "validator {validator} sent an empty header page");
            headers.extend(page);
        }
        self.record.lock().final_views.push(FinalView { validator, state, headers, audit });
        Ok(())
    }

    pub fn get_endpoint(&self, validator: ValidatorIndex) -> &Endpoint {
        &self.client.endpoints()[validator.as_usize()]
    }

    async fn fetch_value<T: BorshDeserialize>(
        &self,
        validator: ValidatorIndex,
        path: String,
    ) -> anyhow::Result<T> {
        let get = async || self.get_endpoint(validator).get_borsh(&path, MAX_BODY_BYTES).await;
        let result = retry_call(self.timeout, get).await;
        result.with_context(|| format!("{path} on validator {validator}"))
    }

    fn get_request(&self, request_index: usize) -> SignedRequest {
        self.record.lock().requests[request_index].signed.clone()
    }

    fn end_call(&self, validator: Option<ValidatorIndex>, start_ms: u64) -> Call {
        Call { validator, start_ms, end_ms: self.get_time_ms() }
    }
}
