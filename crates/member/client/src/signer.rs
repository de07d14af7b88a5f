//! Turns operations into a signed request.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};
use silverbrook_types::{
    Call, FinalityHeader, Height, Lane, MemberIndex, Operation, Request, RequestError,
    RequestField, RequestId, RequestKey, Salt, SignedRequest, TransferKey,
};

use crate::{Client, ClientError, KeySource};

/// Half the protocol's limit, which tolerates a clock error of about a minute either way.
pub const DEFAULT_EXPIRY: Duration = Duration::from_millis(MAX_EXPIRY_MS / 2);

/// Signs one member's requests. Cheap to clone.
#[derive(Clone)]
pub struct RequestSigner {
    pub(crate) client: Client,
    member: MemberIndex,
}

impl RequestSigner {
    /// Finds the member whose transfer key is `key`, and authenticates `client` with it. For a key
    /// that is not in genesis, call [`Client::refresh_epochs`] first. [`ClientError::UnknownKey`] is
    /// final only after [`Client::confirm_latest_epoch`] has succeeded.
    pub fn new(client: &Client, key: TransferKey) -> Result<Self, ClientError> {
        Self::from_source(client, Arc::new(move || vec![key.clone()]))
    }

    /// Like [`Self::new`], and calls `source` again whenever the member's key has been rotated.
    pub fn from_source(client: &Client, source: KeySource) -> Result<Self, ClientError> {
        Ok(Self { member: client.add_key_source(source)?, client: client.clone() })
    }

    pub fn member(&self) -> MemberIndex {
        self.member
    }

    /// Fails if the member's transfer key has been replaced, and the key source lacks the new one.
    pub fn check_key(&self) -> Result<(), ClientError> {
        self.client.reload_retired_keys();
        let latest = self.client.epochs().get_latest();
        let key = Some(self.client.get_signing_key(self.member).get_public_key());
        let is_current = latest
            .descriptor
            .get_member(self.member)
            .is_ok_and(|member| member.transfer_key == key);
        is_current.then_some(()).ok_or(ClientError::UnknownKey(latest.epoch()))
    }

    /// Fails if validators refuse this signer's requests, as far as this client knows the epochs.
    pub fn check_status(&self) -> Result<(), ClientError> {
        self.check_key()?;
        let latest = self.client.epochs().get_latest();
        match latest.descriptor.get_member(self.member).is_ok_and(|member| member.is_frozen) {
            true => Err(ClientError::Frozen),
            false => Ok(latest.members.check_key_is_confirmed(self.member)?),
        }
    }

    /// Signs `operations` under a new random request id, to expire `expiry` from now (at most 120 s).
    ///
    /// For exactly-once execution, store the result durably before passing it to
    /// [`Client::submit_request`], and sign the same operations again only after
    /// [`Completion::Expired`](crate::Completion::Expired).
    pub fn sign_request(
        &self,
        operations: Vec<Operation>,
        expiry: Duration,
    ) -> Result<SignedRequest, ClientError> {
        self.sign_keyless_calls(vec![Call { operations, ..Call::default() }], expiry)
    }

    /// Like [`Self::sign_request`], for calls that each get a receipt of their own.
    pub fn sign_keyless_calls(
        &self,
        mut calls: Vec<Call>,
        expiry: Duration,
    ) -> Result<SignedRequest, ClientError> {
        let expiry_ms = self.client.compute_expiry_ms(expiry);
        let signed = match &mut calls[..] {
            [call] if call.references.is_empty() && call.get_rules_version() == 1 => {
                let operations = std::mem::take(&mut call.operations);
                self.sign_checked(Request::new(
                    self.create_request_key(expiry_ms),
                    expiry_ms,
                    operations,
                ))?
            }
            _ => self.sign_calls(calls, Lane::Keys, Height(0), expiry_ms)?,
        };
        signed.request.check_expiry(expiry_ms.saturating_sub(convert_to_ms(expiry)))?;
        Ok(signed)
    }

    /// The keys of `calls` must be payable given the history of `lane` through `checked_height`.
    pub fn sign_calls(
        &self,
        calls: impl IntoIterator<Item = Call>,
        lane: Lane,
        checked_height: Height,
        expiry_ms: u64,
    ) -> Result<SignedRequest, ClientError> {
        self.sign_successor(None, calls, lane, checked_height, expiry_ms)
    }

    /// Like [`Self::sign_calls`]. The request's id is the successor of `previous_id`, if that is given
    /// and has the same expiry.
    pub fn sign_successor(
        &self,
        previous_id: Option<RequestId>,
        calls: impl IntoIterator<Item = Call>,
        lane: Lane,
        checked_height: Height,
        expiry_ms: u64,
    ) -> Result<SignedRequest, ClientError> {
        let (mut key, salt) = (self.create_request_key(expiry_ms), Salt(rand::random()));
        if let Some(previous_id) = previous_id {
            key.id = RequestId::new(expiry_ms, previous_id.compute_successor().get_nonce());
        }
        self.sign_checked(Request::from_calls(key, expiry_ms, lane, checked_height, salt, calls))
    }

    /// Signs `count` openings that get only retired account numbers.
    pub(crate) fn sign_skip(
        &self,
        count: usize,
        expiry: Duration,
    ) -> Result<SignedRequest, ClientError> {
        let expiry_ms = self.client.compute_expiry_ms(expiry);
        let operations = vec![Operation::OpenAccount; count];
        let mut request = Request::new(self.create_request_key(expiry_ms), expiry_ms, operations);
        request.fields.insert(RequestField::SkipRetiredAccounts);
        self.sign_checked(request)
    }

    fn create_request_key(&self, expiry_ms: u64) -> RequestKey {
        RequestKey { member: self.member, id: RequestId::new(expiry_ms, rand::random()) }
    }

    fn sign_checked(&self, request: Request) -> Result<SignedRequest, ClientError> {
        let members = &self.client.epochs().get_latest().members;
        let request = request.on_timeline(members);
        request.check_form(members)?;
        // After reading `members`, so that the request names no timeline that this check has not seen.
        if request.get_key_lane().is_some()
            && let Some(height) = self.client.find_discarded_height()
        {
            return Err(ClientError::DiscardedHeight(height));
        }
        Ok(request
            .sign(self.client.epochs().genesis_root(), &self.client.get_signing_key(self.member)))
    }

    /// Checks that the ledger's rules accept `call`, as far as this client knows them.
    pub fn check_rules(&self, call: &Call) -> Result<(), RequestError> {
        let latest = self.client.epochs().get_latest();
        Ok(latest.members.get_rules()?.check_active(call.get_rules_version())?)
    }

    /// Checks that `operations` can form a request, and so can be concatenated with others that can.
    pub fn check_operations(
        &self,
        operations: Vec<Operation>,
    ) -> Result<Vec<Operation>, ClientError> {
        let key = RequestKey { member: self.member, id: RequestId::default() };
        let request = Request::new(key, 0, operations);
        request.check_form(&self.client.epochs().get_latest().members)?;
        Ok(request.operations)
    }

    /// Like [`Self::check_operations`], but reads the latest epoch before it refuses what a seal may permit.
    pub async fn confirm_operations(
        &self,
        operations: Vec<Operation>,
    ) -> Result<Vec<Operation>, ClientError> {
        let key = RequestKey { member: self.member, id: RequestId::default() };
        let request = Request::new(key, 0, operations);
        self.client.confirm_form(&request).await?;
        Ok(request.operations)
    }
}

/// Whether an epoch that the client has yet to learn may accept a request that fails with `error`.
pub(crate) fn may_be_outdated(error: &RequestError) -> bool {
    matches!(error, RequestError::Rules(_) | RequestError::UnknownMember(_))
}

impl Client {
    /// Checks the form of `request`. A failure that depends on the epoch is one of the latest.
    pub(crate) async fn confirm_form(&self, request: &Request) -> Result<(), ClientError> {
        let check_form = || request.check_form(&self.epochs().get_latest().members);
        match check_form() {
            Err(error) if may_be_outdated(&error) => Box::pin(self.confirm_latest_epoch()).await?,
            result => return Ok(result?),
        }
        Ok(check_form()?)
    }

    /// This host's time, for comparison with header timestamps and expiries. It is the Unix time,
    /// except after a restart that repaired the ledger's time, once this client knows that epoch.
    pub fn get_timestamp_ms(&self) -> u64 {
        self.compute_expiry_ms(Duration::ZERO)
    }

    /// The value of [`Self::get_timestamp_ms`] after `lifetime`.
    pub fn compute_expiry_ms(&self, lifetime: Duration) -> u64 {
        let unix_ms = get_unix_time_ms().saturating_add(convert_to_ms(lifetime));
        self.epochs().get_clock().to_timestamp_ms(unix_ms)
    }

    /// The Unix time at which the batch of `header` was ordered.
    pub fn compute_ordered_ms(&self, header: &FinalityHeader) -> u64 {
        self.epochs().get_clock().to_unix_ms(header.timestamp_ms)
    }
}

fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

pub fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Names a wrong clock as the cause of an expiry, if the finalized time `ledger_time_ms` shows one.
pub fn describe_clock_error(ledger_time_ms: u64) -> Option<String> {
    let lead_ms = ledger_time_ms.saturating_sub(get_unix_time_ms());
    (lead_ms > MAX_CLOCK_DRIFT_MS).then(|| {
        format!(
            "the ledger's time is {} s ahead of this host's clock, so requests expire early; \
             `silverbrook status` shows which clock is wrong",
            lead_ms / 1000
        )
    })
}
