//! Verified reads. Each asks for at least the highest height that the client has verified, and is
//! repeated if its result is old and another validator has a newer height.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use silverbrook_api::{AccountRecord, AccountTable, Certified, ErrorCode, Problem, paths};
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_state::{AccountProof, State};
use silverbrook_types::limits::MAX_ACCOUNTS;
use silverbrook_types::{
    Account, AccountId, AccountRange, FinalityCertificate, FinalityHeader, Height, ValidatorIndex,
};
use tokio::time::Instant;

use crate::certificates::SharedCertificate;
use crate::downloads::compute_download_time;
use crate::failover::{LastError, Schedule};
use crate::transport::MAX_SMALL_BODY_BYTES;
use crate::{CallError, Client, ClientError, ProofError};

/// A correct validator needs seconds to send millions of accounts, and the client to hash them.
const TABLE_HEDGE_DELAY: Duration = Duration::from_secs(15);

const ENCODED_ACCOUNT_BYTES: usize = 10;

/// An account's content, or its absence, in a certified state.
#[derive(Clone, Debug)]
pub struct VerifiedAccount {
    id: AccountId,
    account: Option<Account>,
    pub(crate) proof: AccountProof,
    certificate: SharedCertificate,
}

/// A whole certified state.
#[derive(Clone)]
pub struct VerifiedAccountTable {
    state: Arc<State>,
    certificate: SharedCertificate,
}

impl Client {
    /// The verified header of the last height that `validator` has finalized, once that is at least
    /// `min_height` or `wait` has passed. The call has no timeout and no failover. It bypasses the
    /// verified height and the cache of certificates, so the caller may continue after a restart of the ledger.
    pub async fn fetch_finalized_header(
        &self,
        validator: ValidatorIndex,
        min_height: Height,
        wait: Duration,
    ) -> Result<FinalityHeader, CallError> {
        let path =
            format!("{}?min_height={min_height}&wait_ms={}", paths::FINALIZED, wait.as_millis());
        let certificate: FinalityCertificate =
            self.get_endpoint(validator).get_borsh(&path, MAX_SMALL_BODY_BYTES).await?;
        self.require_epoch(certificate.statement.epoch).await?;
        Ok(self.epochs().verify_certificate(certificate).map_err(ProofError::from)?.statement)
    }

    /// Returns the certificate of a validator's last finalized height, which is at least `min_height`.
    pub async fn get_certificate(
        &self,
        min_height: Height,
        timeout: Duration,
    ) -> Result<FinalityCertificate, ClientError> {
        let schedule = Schedule::new(timeout, MIN_HEDGE_DELAY);
        let accept =
            |(), certificate: SharedCertificate| async move { Ok((**certificate).clone()) };
        self.read_certified(
            (paths::CERTIFICATE, None),
            min_height,
            |_| MAX_SMALL_BODY_BYTES,
            schedule,
            accept,
        )
        .await
    }

    /// Reads one account at a finalized height of at least `min_height`.
    pub async fn get_account(
        &self,
        id: AccountId,
        min_height: Height,
        timeout: Duration,
    ) -> Result<VerifiedAccount, ClientError> {
        let (path, schedule) =
            (paths::format_account_proof(id), Schedule::new(timeout, MIN_HEDGE_DELAY));
        let verify =
            move |proof, certificate| async move { VerifiedAccount::new(id, proof, certificate) };
        self.read_certified((&path, None), min_height, |_| MAX_SMALL_BODY_BYTES, schedule, verify)
            .await
    }

    /// Reads every account at one finalized height of at least `min_height`, and recomputes the root.
    pub async fn get_all_accounts(
        &self,
        min_height: Height,
        timeout: Duration,
    ) -> Result<VerifiedAccountTable, ClientError> {
        let (get_max_bytes, schedule) =
            (Self::get_max_table_bytes, self.create_table_schedule(timeout));
        self.read_certified(
            (paths::ACCOUNTS, None),
            min_height,
            get_max_bytes,
            schedule,
            verify_table,
        )
        .await
    }

    /// For a read of all accounts. One validator that never answers must not use up `timeout`.
    pub(crate) fn create_table_schedule(&self, timeout: Duration) -> Schedule<'static> {
        Schedule {
            needs_source: true,
            max_download_time: compute_download_time(self.get_max_table_bytes()),
            ..Schedule::new(timeout, TABLE_HEDGE_DELAY.min(timeout / 4))
        }
    }

    /// If `schedule` needs a source, makes it start at a validator that has just shown a certificate of
    /// at least `min_height`. Its long hedge delay is then not spent on one that is silent or behind.
    pub(crate) async fn select_source<'a>(
        &self,
        schedule: Schedule<'a>,
        min_height: Height,
    ) -> Result<Schedule<'a>, ClientError> {
        if !schedule.needs_source || self.route.list_validators().len() == 1 {
            return Ok(schedule);
        }
        let (start, start_height) = (Instant::now(), self.get_verified_height());
        let call = move |client: Client, validator| async move {
            let minimum = min_height.max(client.limit_to_verified_height(start_height));
            let path = (paths::CERTIFICATE, None);
            client
                .fetch_at_height::<()>(validator, path, minimum, |_| MAX_SMALL_BODY_BYTES)
                .await?;
            Ok(Some(validator))
        };
        let search =
            Schedule { fans_out: true, ..Schedule::new(schedule.timeout, MIN_HEDGE_DELAY) };
        let source = self.call_with_failover(search, &LastError::default(), call).await?;
        Ok(Schedule { first_validator: Some(source), elapsed: start.elapsed(), ..schedule })
    }

    /// Each quota that genesis or a known seal has granted may be used up.
    pub(crate) fn get_max_table_bytes(&self) -> usize {
        let seals = self.epochs().list_all_seals();
        let changes = seals.iter().flat_map(|link| link.seal.list_quota_changes());
        let quotas = changes.map(|change| change.quota).chain(self.genesis().get_quotas());
        let waivers = &self.epochs().get_latest().descriptor.quota_waivers;
        let quotas = quotas.chain(waivers.ranges.iter().map(AccountRange::count_accounts));
        let account_count = quotas.fold(self.genesis().account_count, u32::saturating_add);
        MAX_SMALL_BODY_BYTES + ENCODED_ACCOUNT_BYTES * account_count.min(MAX_ACCOUNTS) as usize
    }

    /// A body is too large only if the seals that `validator` has do not raise `get_max_bytes`.
    pub(crate) async fn fetch_certified<V: BorshDeserialize>(
        &self,
        validator: ValidatorIndex,
        (path, body): (&str, Option<Bytes>),
        get_max_bytes: fn(&Self) -> usize,
    ) -> Result<Certified<V>, CallError> {
        loop {
            let max_bytes = get_max_bytes(self);
            let result = match body.clone() {
                None => self.get_endpoint(validator).get_borsh(path, max_bytes).await,
                Some(body) => self.get_endpoint(validator).post_read(path, body, max_bytes).await,
            };
            match result {
                Err(CallError::Invalid(ProofError::TooLarge(_))) => {}
                result => return result,
            }
            self.fetch_epochs(validator).await?;
            if get_max_bytes(self) == max_bytes {
                return Err(ProofError::TooLarge(max_bytes).into());
            }
        }
    }

    /// Returns an unverified value with its verified certificate, whose height is at least `minimum`.
    async fn fetch_at_height<V: BorshDeserialize>(
        &self,
        validator: ValidatorIndex,
        (path, body): (&str, Option<Bytes>),
        minimum: Height,
        get_max_bytes: fn(&Self) -> usize,
    ) -> Result<(V, SharedCertificate), CallError> {
        let path = format!("{path}?min_height={minimum}");
        let Certified { certificate, value } =
            self.fetch_certified(validator, (&path, body), get_max_bytes).await?;
        let actual = certificate.statement.height;
        if actual < minimum {
            return Err(ProofError::Stale { actual, minimum }.into());
        }
        Ok((value, self.verify_certificate(certificate).await?))
    }

    /// Fetches a `Certified<V>`, checks its certificate and height, and has `verify` check the value.
    /// A read with a `body` is a `POST`.
    pub(crate) async fn read_certified<V, T, F>(
        &self,
        (path, body): (&str, Option<Bytes>),
        min_height: Height,
        get_max_bytes: fn(&Self) -> usize,
        schedule: Schedule<'_>,
        verify: impl Fn(V, SharedCertificate) -> F + Clone + Send + 'static,
    ) -> Result<T, ClientError>
    where
        V: BorshDeserialize + Send + 'static,
        T: Send + 'static,
        F: Future<Output = Result<T, ProofError>> + Send,
    {
        let create_call = move || {
            let (body, verify) = (body.clone(), verify.clone());
            let (path, start_height) = (Arc::<str>::from(path), self.get_verified_height());
            move |client: Client, validator| {
                let minimum = min_height.max(client.limit_to_verified_height(start_height));
                let (path, body, verify) = (path.clone(), body.clone(), verify.clone());
                async move {
                    let (value, certificate) = client
                        .fetch_at_height(validator, (&path, body), minimum, get_max_bytes)
                        .await?;
                    Ok(Some((certificate.statement, verify(value, certificate).await?)))
                }
            }
        };
        let last_error = LastError::default();
        let read = move |last_error| {
            let call = create_call();
            async move {
                let schedule = self.select_source(schedule, min_height).await?;
                self.call_with_failover(schedule, last_error, call).await
            }
        };
        let (header, value) = read(&last_error).await?;
        if !self.find_newer_height(&header).await {
            return Ok(value);
        }
        Ok(read(&last_error).await?.1)
    }
}

pub(crate) async fn verify_table(
    table: AccountTable,
    certificate: SharedCertificate,
) -> Result<VerifiedAccountTable, ProofError> {
    let task = tokio::task::spawn_blocking(|| VerifiedAccountTable::new(table, certificate));
    task.await.map_err(|error| ProofError::Malformed(error.to_string()))?
}

impl VerifiedAccount {
    pub(crate) fn new(
        id: AccountId,
        proof: AccountProof,
        certificate: SharedCertificate,
    ) -> Result<Self, ProofError> {
        let FinalityHeader { state_root, height, .. } = certificate.statement;
        let account =
            proof.verify(state_root, id).map_err(|_| ProofError::AccountPath(id, height))?;
        Ok(Self { id, account, proof, certificate })
    }

    pub fn id(&self) -> AccountId {
        self.id
    }

    /// `None` if the account is proved not to exist at this height.
    pub fn account(&self) -> Option<Account> {
        self.account
    }

    pub fn get_proof(&self) -> &AccountProof {
        &self.proof
    }

    /// Fails if the account does not exist.
    pub fn to_record(&self) -> Result<AccountRecord, ClientError> {
        let (account, height) = (self.id, self.header().height);
        let Some(Account { owner, balance }) = self.account else {
            let detail = format!("account {account} does not exist at height {height}");
            return Err(ClientError::Refused(Problem::new(ErrorCode::UnknownAccount, detail)));
        };
        Ok(AccountRecord { account, owner, balance, height })
    }

    pub fn certificate(&self) -> &FinalityCertificate {
        &self.certificate
    }

    pub fn header(&self) -> &FinalityHeader {
        &self.certificate.statement
    }
}

impl VerifiedAccountTable {
    fn new(table: AccountTable, certificate: SharedCertificate) -> Result<Self, ProofError> {
        let FinalityHeader { state_root, height, .. } = certificate.statement;
        let state =
            State::new(table.accounts, table.quotas).ok().filter(|s| s.root() == state_root);
        Ok(Self { state: Arc::new(state.ok_or(ProofError::StateRoot(height))?), certificate })
    }

    /// Indexed by account id.
    pub fn accounts(&self) -> &[Account] {
        self.state.accounts()
    }

    pub fn prove_account(&self, id: AccountId) -> Result<VerifiedAccount, ProofError> {
        VerifiedAccount::new(id, self.state.prove_account(id), self.certificate.clone())
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn certificate(&self) -> &FinalityCertificate {
        &self.certificate
    }

    pub fn header(&self) -> &FinalityHeader {
        &self.certificate.statement
    }
}
