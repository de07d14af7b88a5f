//! Verified reads of grants, each with its account at the same height.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use silverbrook_api::{
    ErrorCode, GrantCursor, GrantFields, GrantPage, GrantQuery, GrantRecord, GrantRole,
    MAX_PROVED_GRANTS_BYTES, Problem, ProvedGrants, paths,
};
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_state::AccountProof;
use silverbrook_types::limits::{MAX_MEMBER_GRANTS, MAX_PAGE_ENTRIES};
use silverbrook_types::{
    Account, AccountId, Call, ContentDigest, FinalityHeader, Grant, GrantCondition, GrantFilter,
    GrantId, GrantKey, GrantTerms, Height, LockState, MemberIndex, Operation, encode,
};

use crate::certificates::SharedCertificate;
use crate::failover::Schedule;
use crate::{
    Client, ClientError, HistoryReader, LedgerPoint, ProofError, Rfc3339Time, VerifiedAccount,
};

/// The answer to a [`GrantQuery`].
pub(crate) struct VerifiedGrants {
    pub header: FinalityHeader,
    pub grants: Vec<Grant>,
    /// Those of the query that exist.
    pub accounts: HashMap<AccountId, Account>,
}

impl Client {
    /// The `expiry_ms` of a grant that ends at `expires_at`. After a repair of the ledger's time, timestamps are
    /// ahead of Unix time.
    pub fn convert_grant_expiry(&self, expires_at: Rfc3339Time) -> u64 {
        self.epochs().get_clock().to_timestamp_ms(expires_at.to_unix_ms())
    }

    /// Whether the call with `content_digest`, which is saved at `height`, had the terms of `call`. Its
    /// operation differs after a repair of the ledger's time, or if rules version 2 had no renewals.
    pub fn is_same_grant_call(
        &self,
        call: &Call,
        height: Height,
        content_digest: ContentDigest,
    ) -> bool {
        let [operation] = call.operations[..] else { return false };
        let Some(terms) = operation.get_grant_terms() else { return false };
        let (clock, saved_clock) = (self.epochs().get_clock(), self.epochs().get_clock_at(height));
        let reference = operation.get_numeric_reference().unwrap_or_default();
        let has_renewals = self.epochs().get_epoch_at(height).descriptor.rules_version
            >= operation.get_rules_version();
        // While a repair lasts, two Unix times have one timestamp.
        let first_ms = clock.to_unix_ms(terms.expiry_ms);
        let times_ms = [first_ms, first_ms.saturating_add(1)].into_iter();
        times_ms.filter(|&unix_ms| clock.to_timestamp_ms(unix_ms) == terms.expiry_ms).any(
            |unix_ms| {
                let terms = GrantTerms { expiry_ms: saved_clock.to_timestamp_ms(unix_ms), ..terms };
                let saved = match operation.get_grant_id().filter(|_| has_renewals) {
                    Some(grant_id) => Operation::RenewGrant { grant_id, terms, reference },
                    None => Operation::CreateGrant { terms, reference },
                };
                Call { operations: vec![saved], ..call.clone() }.compute_content_digest()
                    == content_digest
            },
        )
    }

    /// Returns `None` unless the grant is live, at a finalized height of at least `min_height`.
    pub async fn get_grant(
        &self,
        id: GrantId,
        min_height: Height,
        timeout: Duration,
    ) -> Result<Option<GrantRecord>, ClientError> {
        let filter =
            GrantFilter { condition: GrantCondition::Id(id), start: GrantKey::default(), limit: 1 };
        let read =
            self.read_grants(GrantQuery { filter, accounts: None }, min_height, timeout).await?;
        Ok(read.iterate_records(self).next())
    }

    /// Reads up to `limit` of the live grants in which `member` has `role`. For a grantee, it omits
    /// the grants on accounts that their owner does not own.
    pub async fn list_grants(
        &self,
        (member, role): (MemberIndex, GrantRole),
        GrantCursor(start): GrantCursor,
        limit: usize,
        min_height: Height,
        timeout: Duration,
    ) -> Result<GrantPage, ClientError> {
        let condition = match role {
            GrantRole::Owner => GrantCondition::Owner(member),
            GrantRole::Grantee => GrantCondition::Grantee(member),
        };
        let limit = limit.clamp(1, MAX_PAGE_ENTRIES);
        let filter = GrantFilter { condition, start, limit: limit + 1 };
        let mut read =
            self.read_grants(GrantQuery { filter, accounts: None }, min_height, timeout).await?;
        let next_cursor = read.grants.get(limit).map(|grant| GrantCursor(grant.get_key()));
        read.grants.truncate(limit);
        let records = read.iterate_records(self);
        let grants = records.filter(|record| record.is_visible_to(member)).collect();
        Ok(GrantPage { height: read.header.height, grants, next_cursor })
    }

    /// The accounts that `owner` cannot debit, at the height of `header` or a later one.
    pub async fn list_locked_accounts(
        &self,
        owner: MemberIndex,
        header: &FinalityHeader,
        timeout: Duration,
    ) -> Result<HashSet<AccountId>, ClientError> {
        let locks = self.list_locks(owner, header, timeout).await?;
        Ok(locks.into_iter().map(|grant| grant.terms.account).collect())
    }

    pub(crate) async fn list_locks(
        &self,
        owner: MemberIndex,
        header: &FinalityHeader,
        timeout: Duration,
    ) -> Result<Vec<Grant>, ClientError> {
        if header.grant_root.is_none() {
            return Ok(Vec::new());
        }
        let (condition, start) = (GrantCondition::Owner(owner), GrantKey::default());
        let filter = GrantFilter { condition, start, limit: MAX_MEMBER_GRANTS };
        let query = GrantQuery { filter, accounts: Some(Vec::new()) };
        let read = self.read_grants(query, header.height, timeout).await?;
        Ok(read.iterate_live_grants().filter(|grant| grant.terms.is_locked).collect())
    }

    /// Fails if a grant of `owner` with `terms` would debit nothing. Under rules version 2, the ledger
    /// reports a grant on any account as applied.
    pub async fn check_grant_parties(
        &self,
        owner: MemberIndex,
        GrantTerms { account, grantee, .. }: GrantTerms,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let actual = self.get_account(account, Height(0), timeout).await?.account();
        let member_count = self.epochs().get_latest().members.member_count();
        let detail = match actual.map(|account| account.owner) {
            None => format!("account {account} does not exist"),
            Some(actual) if actual != owner => {
                format!("account {account} belongs to member {actual}, expected member {owner}")
            }
            _ if grantee == owner || grantee.as_usize() >= member_count => {
                format!(
                    "grantee is {grantee}, expected another member's index below {member_count}"
                )
            }
            _ => return Ok(()),
        };
        Err(ClientError::Refused(Problem::new(ErrorCode::InvalidRequest, detail)))
    }

    /// Only the ledger's time ends a grant, and it stands still while the ledger is idle. So if this host's clock
    /// is past an expiry, the read is repeated after an empty batch, unless half of `timeout` brings none.
    pub(crate) async fn read_grants(
        &self,
        query: GrantQuery,
        min_height: Height,
        timeout: Duration,
    ) -> Result<VerifiedGrants, ClientError> {
        let query = Arc::new(query);
        let read = self.read_grant_proof(query.clone(), min_height, timeout).await?;
        let now_ms = self.get_timestamp_ms();
        if read.iterate_live_grants().all(|grant| grant.terms.expiry_ms > now_ms) {
            return Ok(read);
        }
        let (reader, point) = (
            HistoryReader::new(self, None, timeout / 2),
            LedgerPoint::Time(self.compute_ordered_ms(&read.header)),
        );
        match reader.find_height(point).await {
            Ok(height) => self.read_grant_proof(query, height.next(), timeout).await,
            Err(_) => Ok(read),
        }
    }

    async fn read_grant_proof(
        &self,
        query: Arc<GrantQuery>,
        min_height: Height,
        timeout: Duration,
    ) -> Result<VerifiedGrants, ClientError> {
        let body = encode(&*query).into();
        // Thousands of Merkle paths take tens of milliseconds.
        let verify = move |proved, certificate| {
            let query = query.clone();
            let task = tokio::task::spawn_blocking(move || {
                VerifiedGrants::new(&query, proved, certificate)
            });
            async { task.await.map_err(|error| ProofError::Malformed(error.to_string()))? }
        };
        let (request, schedule) = (
            (paths::GRANT_PROOF, Some(body)),
            Schedule::new(timeout, MIN_HEDGE_DELAY).with_response_limit(MAX_PROVED_GRANTS_BYTES),
        );
        self.read_certified(request, min_height, |_| MAX_PROVED_GRANTS_BYTES, schedule, verify)
            .await
    }
}

impl VerifiedGrants {
    fn new(
        query: &GrantQuery,
        proved: ProvedGrants<AccountProof>,
        certificate: SharedCertificate,
    ) -> Result<Self, ProofError> {
        let header = certificate.statement;
        let grants = proved.grants.verify(&query.filter, &header)?;
        let (mut accounts, mut proofs) = (HashMap::new(), proved.accounts.into_iter());
        for id in query.list_accounts(&grants) {
            let proof = proofs.next().ok_or(ProofError::AccountPath(id, header.height))?;
            let account = VerifiedAccount::new(id, proof, certificate.clone())?.account();
            accounts.extend(account.map(|account| (id, account)));
        }
        Ok(Self { header, grants, accounts })
    }

    /// The least timestamp of the next batch.
    pub fn get_next_timestamp_ms(&self) -> u64 {
        self.header.timestamp_ms.saturating_add(1)
    }

    fn iterate_live_grants(&self) -> impl Iterator<Item = Grant> {
        let timestamp_ms = self.get_next_timestamp_ms();
        self.grants.iter().copied().filter(move |grant| grant.terms.expiry_ms > timestamp_ms)
    }

    fn iterate_records(&self, client: &Client) -> impl Iterator<Item = GrantRecord> {
        let clock = client.epochs().get_clock_at(self.header.height);
        self.iterate_live_grants().map(move |grant| {
            let account = self.accounts.get(&grant.terms.account);
            let owned = account.filter(|account| {
                account.owner == grant.id.get_owner() && grant.lock_state != LockState::Void
            });
            let balance = owned.map(|account| account.balance);
            let suspends_deposits = grant.lock_state == LockState::Revoked;
            GrantRecord {
                grant: GrantFields::new(grant, &clock),
                balance,
                suspends_deposits,
                height: self.header.height,
            }
        })
    }
}
