//! The grant rules: what each operation of a batch may do, given the table before it.
//!
//! The leader writes the result into the batch, and each voter computes it again. The rows, the
//! outcomes and the next table then follow from the batch alone, so provers need no table.

use std::cell::LazyCell;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::table::TableUpdate;
use super::waiver::OpeningRules;
use crate::limits::{MAX_BATCH_OPERATIONS, MAX_GRANT_LIFETIME_MS, MAX_MEMBER_GRANTS, MAX_MEMBERS};
use crate::{
    AccountId, Batch, Grant, GrantId, GrantKey, GrantTable, GrantTerms, Height, MemberIndex,
    MemberRegistry, Operation, Outcome, RestartEffects, RowOutcome, Transfer, WaivedOpenings,
    read_vector,
};

/// Stands before [`GrantDecisions`] that have a restart, and is followed by its effects.
const RESTART_MARKER: u32 = u32::MAX;
/// Stands next if they have waived openings, and is followed by those.
const WAIVER_MARKER: u32 = u32::MAX - 1;

/// What the grant rules decide for one batch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GrantDecisions {
    /// Present in the first batch after a restart, if it changes the table. It applies first.
    pub restart: Option<RestartEffects>,
    /// The frozen or revoked members whose unlocked grants end before the first operation. A seal
    /// ends those by itself, but a restart is in no batch.
    pub suspended_owners: Vec<MemberIndex>,
    /// In the order of each member's first opening of a retired number.
    pub waived_openings: Vec<WaivedOpenings>,
    /// By index within the batch, in increasing order: each grant action, and each other operation that is denied.
    pub verdicts: Vec<(u32, Verdict)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The new or renewed grant.
    Granted(Grant),
    /// After a restart that may discard heights, its id can differ from the operation's (rule K5).
    Ended(Grant),
    /// The operation's row has the amount 0.
    Denied(Denial),
    /// `Granted` from rules version 3 on. The operation's row shows whether the signer owns the account,
    /// and gives the result `not_owner` or `unknown_account` if it does not.
    GrantedIfOwner(Grant),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Denial {
    /// The grant is unknown, ended, expired, another member's or on another account.
    NoGrant,
    /// The owner tried to debit a locked account, or to end its lock.
    AccountLocked,
    /// The account has a grant to another member, or one that this would shorten or unlock.
    GrantExists,
    GrantLimitExceeded,
    /// The expiry has passed, or is more than `MAX_GRANT_LIFETIME_MS` ahead.
    InvalidExpiry,
    /// A restart has retired the number of the credited account, or the one that the opening would get.
    RetiredAccount,
    /// The lock on the credited account is [`LockState::Revoked`](crate::LockState::Revoked).
    DepositsSuspended,
}

impl GrantTable {
    /// The decisions that a valid batch at `height` with the requests of `batch` holds, if any.
    pub fn decide_batch(
        &self,
        members: &MemberRegistry,
        height: Height,
        timestamp_ms: u64,
        batch: &Batch,
    ) -> Option<GrantDecisions> {
        let restart = self.find_restart_effects(members, height);
        let table = self.apply_restart(restart);
        let mut update = table.start_update(timestamp_ms);
        let suspended_owners = table.list_suspended_owners(members);
        let checks_credits = table.has_revoked_lock() || members.has_retired_accounts();
        let create_verdict = match members.get_rules() {
            Ok(rules) if rules.proves_grant_owners => Verdict::GrantedIfOwner,
            _ => Verdict::Granted,
        };
        let uses_keys = members.get_rules().is_ok_and(|rules| rules.derives_grant_ids_from_keys);
        suspended_owners.iter().for_each(|&owner| update.end_unlocked(owner));
        let mut openings = OpeningRules::new(&members.quota_waivers, update.unopened_count, batch);
        let (mut verdicts, mut first_index) = (Vec::new(), 0);
        for request in batch.requests.iter().map(|signed| &signed.request) {
            let signer = request.key.member;
            let signing_digest =
                LazyCell::new(|| request.get_signing_digest(members.genesis_root()));
            let mut may_have_lock = update.may_have_lock(signer);
            for (offset, operation) in request.operations.iter().enumerate() {
                let verdict = match *operation {
                    Operation::Transfer(transfer) if may_have_lock || checks_credits => {
                        let result = update.check_own_debit(signer, transfer);
                        result
                            .and(update.check_credit(members, transfer))
                            .err()
                            .map(Verdict::Denied)
                    }
                    Operation::Transfer(_) => None,
                    Operation::OpenAccount => {
                        openings.check_opening(request).err().map(Verdict::Denied)
                    }
                    Operation::DelegatedTransfer { transfer, grant_id } => {
                        let result = update.check_debit(signer, transfer, grant_id);
                        result
                            .and(update.check_credit(members, transfer))
                            .err()
                            .map(Verdict::Denied)
                    }
                    Operation::CreateGrant { terms, .. } => {
                        may_have_lock = true;
                        let new_id = (GrantId::compute_from_key(request, offset)
                            .filter(|_| uses_keys))
                        .unwrap_or_else(|| GrantId::compute(signer, *signing_digest, offset));
                        let new_id = if uses_keys { new_id.with_terms(terms) } else { new_id };
                        let result = match members.is_ended_by_kept_seal(new_id) {
                            true => Err(Denial::NoGrant),
                            false => update.check_creation(new_id, terms, timestamp_ms),
                        };
                        Some(result.map_or_else(Verdict::Denied, create_verdict))
                    }
                    Operation::RenewGrant { grant_id, terms, .. } => {
                        may_have_lock = true;
                        let result = update.check_renewal(signer, grant_id, terms, timestamp_ms);
                        Some(result.map_or_else(Verdict::Denied, create_verdict))
                    }
                    Operation::EndGrant(grant_id) => {
                        let has_discarded_heights = uses_keys && members.has_retired_accounts();
                        let successor =
                            has_discarded_heights.then(|| update.find_successor(grant_id));
                        let result =
                            update.check_end(signer, successor.flatten().unwrap_or(grant_id));
                        Some(result.map_or_else(Verdict::Denied, Verdict::Ended))
                    }
                };
                if let Some(verdict) = verdict {
                    update.apply_verdict(&verdict);
                    verdicts.push(((first_index + offset) as u32, verdict));
                }
            }
            first_index += request.operations.len();
        }
        let (restart, waived_openings) = (restart.cloned(), openings.waived);
        Some(GrantDecisions { restart, suspended_owners, waived_openings, verdicts })
            .filter(|decisions| *decisions != GrantDecisions::default())
    }

    /// Rule O2: whether `batch` holds exactly the decisions that the rules give.
    pub fn has_valid_decisions(
        &self,
        members: &MemberRegistry,
        height: Height,
        timestamp_ms: u64,
        batch: &Batch,
    ) -> bool {
        self.decide_batch(members, height, timestamp_ms, batch).as_ref()
            == batch.get_grant_decisions()
    }

    /// Whether the batch at `height` has to apply a restart to this table, and so cannot be a seal.
    pub fn has_pending_restart(&self, members: &MemberRegistry, height: Height) -> bool {
        self.find_restart_effects(members, height).is_some()
            || !self.list_suspended_owners(members).is_empty()
    }

    fn find_restart_effects<'a>(
        &self,
        members: &'a MemberRegistry,
        height: Height,
    ) -> Option<&'a RestartEffects> {
        let effects = members.get_restart_effects(height);
        effects.filter(|&effects| self.apply_restart(Some(effects)) != *self)
    }

    /// The owners of unlocked grants that cannot sign.
    fn list_suspended_owners(&self, members: &MemberRegistry) -> Vec<MemberIndex> {
        let owners = self.iterate_owners().filter(|&(owner, owned)| {
            owned.lock_count < owned.grants.len() && members.is_suspended(owner)
        });
        owners.map(|(owner, _)| owner).collect()
    }
}

impl TableUpdate<'_> {
    fn check_own_debit(&self, signer: MemberIndex, transfer: Transfer) -> Result<(), Denial> {
        match self.find_by_key(GrantKey { owner: signer, account: transfer.from }) {
            Some(grant) if grant.terms.is_locked && !is_invalid(transfer) => {
                Err(Denial::AccountLocked)
            }
            _ => Ok(()),
        }
    }

    fn check_credit(&self, members: &MemberRegistry, transfer: Transfer) -> Result<(), Denial> {
        if is_invalid(transfer) {
            Ok(())
        } else if members.is_retired(transfer.to) {
            Err(Denial::RetiredAccount)
        } else if self.is_lock_revoked(transfer.to) {
            Err(Denial::DepositsSuspended)
        } else {
            Ok(())
        }
    }

    fn check_debit(
        &self,
        signer: MemberIndex,
        transfer: Transfer,
        grant_id: GrantId,
    ) -> Result<(), Denial> {
        match self.find_by_key(GrantKey { owner: grant_id.get_owner(), account: transfer.from }) {
            Some(grant) if grant.id == grant_id && grant.terms.grantee == signer => Ok(()),
            _ => Err(Denial::NoGrant),
        }
    }

    /// A renewal keeps the id, so that collateral is never unlocked between two grants.
    fn check_creation(
        &self,
        new_id: GrantId,
        terms: GrantTerms,
        timestamp_ms: u64,
    ) -> Result<Grant, Denial> {
        if !terms.has_valid_expiry(timestamp_ms) {
            return Err(Denial::InvalidExpiry);
        }
        let created = Grant::new(new_id, terms);
        match self.find_by_key(created.get_key()) {
            Some(&Grant { id, terms: current, .. })
                if terms.grantee == current.grantee
                    && terms.expiry_ms >= current.expiry_ms
                    && terms.is_locked >= current.is_locked =>
            {
                Ok(Grant::new(id, terms))
            }
            Some(_) => Err(Denial::GrantExists),
            None if self.get_grants(new_id.get_owner()).len() >= MAX_MEMBER_GRANTS => {
                Err(Denial::GrantLimitExceeded)
            }
            // With enough hashes, an owner could give a lock the id of a grant that it may end.
            None if self.find_by_id(new_id).is_some() => Err(Denial::GrantExists),
            None => Ok(created),
        }
    }

    fn check_renewal(
        &self,
        signer: MemberIndex,
        grant_id: GrantId,
        terms: GrantTerms,
        timestamp_ms: u64,
    ) -> Result<Grant, Denial> {
        match self.find_by_key(GrantKey { owner: signer, account: terms.account }) {
            Some(grant) if grant.id == grant_id => {
                self.check_creation(grant_id, terms, timestamp_ms)
            }
            _ => Err(Denial::NoGrant),
        }
    }

    /// The unlocked grant with the owner, account and grantee of `grant_id`, unless that id is live.
    ///
    /// A creation that renewed `grant_id` in discarded heights gets another id when it is repeated, and the
    /// repeated end must apply to it. A lock is excluded, or a late end could free later collateral.
    fn find_successor(&self, grant_id: GrantId) -> Option<GrantId> {
        let mut grants = self.get_grants(grant_id.get_owner()).iter();
        let grant = grants.find(|grant| grant_id.with_terms(grant.terms) == grant_id)?;
        (!grant.terms.is_locked && self.find_by_id(grant_id).is_none()).then_some(grant.id)
    }

    fn check_end(&self, signer: MemberIndex, grant_id: GrantId) -> Result<Grant, Denial> {
        // Voters differ in whether they know the outcome of its row, so the verdict omits its state.
        let grant = Grant::new(grant_id, self.find_by_id(grant_id).ok_or(Denial::NoGrant)?.terms);
        if signer == grant.terms.grantee {
            Ok(grant)
        } else if signer != grant_id.get_owner() {
            Err(Denial::NoGrant)
        } else if grant.terms.is_locked {
            Err(Denial::AccountLocked)
        } else {
            Ok(grant)
        }
    }
}

/// Such a transfer is `invalid` on every account, as a placeholder has to be.
fn is_invalid(transfer: Transfer) -> bool {
    transfer.amount.0 == 0 || transfer.from == transfer.to
}

impl Verdict {
    /// Whether the operation's result is this verdict, if its row has `outcome`.
    pub(crate) fn explains_outcome(&self, outcome: RowOutcome) -> bool {
        match self {
            // The probe of account 0 credits account 1, which a ledger may lack.
            Self::GrantedIfOwner(grant) => {
                outcome == RowOutcome::InsufficientFunds
                    || outcome == RowOutcome::UnknownAccount && grant.terms.account == AccountId(0)
            }
            Self::Granted(_) | Self::Ended(_) | Self::Denied(_) => outcome == RowOutcome::Invalid,
        }
    }
}

impl GrantTerms {
    /// Whether a batch with the timestamp `now_ms` may create the grant.
    pub fn has_valid_expiry(&self, now_ms: u64) -> bool {
        (1..=MAX_GRANT_LIFETIME_MS).contains(&self.expiry_ms.saturating_sub(now_ms))
    }
}

impl GrantDecisions {
    /// The first rules version that has such decisions.
    pub(crate) fn get_rules_version(&self) -> u16 {
        let has_probe =
            self.verdicts.iter().any(|entry| matches!(entry.1, Verdict::GrantedIfOwner(_)));
        if has_probe || self.restart.is_some() || !self.waived_openings.is_empty() { 3 } else { 2 }
    }

    /// `verdicts` must be in order, as those of a batch with a valid form are.
    pub fn get_verdict(&self, index: u32) -> Option<&Verdict> {
        let found = self.verdicts.binary_search_by_key(&index, |entry| entry.0);
        found.ok().map(|position| &self.verdicts[position].1)
    }
}

impl From<&Verdict> for Outcome {
    fn from(verdict: &Verdict) -> Self {
        match *verdict {
            Verdict::Granted(grant) | Verdict::GrantedIfOwner(grant) => Self::Granted(grant.id),
            Verdict::Ended(grant) => Self::Ended(grant.id),
            Verdict::Denied(denial) => Self::Denied(denial),
        }
    }
}

impl Denial {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::NoGrant => "no_grant",
            Self::AccountLocked => "account_locked",
            Self::GrantExists => "grant_exists",
            Self::GrantLimitExceeded => "grant_limit_exceeded",
            Self::InvalidExpiry => "invalid_expiry",
            Self::RetiredAccount => "retired_account",
            Self::DepositsSuspended => "deposits_suspended",
        }
    }
}

impl BorshSerialize for GrantDecisions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(effects) = &self.restart {
            BorshSerialize::serialize(&(RESTART_MARKER, effects), writer)?;
        }
        if !self.waived_openings.is_empty() {
            BorshSerialize::serialize(&(WAIVER_MARKER, &self.waived_openings), writer)?;
        }
        BorshSerialize::serialize(&(&self.suspended_owners, &self.verdicts), writer)
    }
}

impl BorshDeserialize for GrantDecisions {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut restart, mut waived_openings) = (None, Vec::new());
        let mut prefix = u32::deserialize_reader(reader)?;
        if prefix == RESTART_MARKER {
            restart = Some(RestartEffects::deserialize_reader(reader)?);
            prefix = u32::deserialize_reader(reader)?;
        }
        if prefix == WAIVER_MARKER {
            waived_openings = read_vector(reader, "waived member count", MAX_MEMBERS)?;
            if waived_openings.is_empty() {
                let message = "the decisions mark an empty list of waived openings";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            prefix = u32::deserialize_reader(reader)?;
        }
        let prefix = prefix.to_le_bytes();
        let reader = &mut prefix.chain(reader);
        Ok(Self {
            restart,
            waived_openings,
            suspended_owners: read_vector(reader, "suspended owner count", MAX_MEMBERS)?,
            verdicts: read_vector(reader, "verdict count", MAX_BATCH_OPERATIONS)?,
        })
    }
}
