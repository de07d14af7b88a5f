//! The live grants after one height, and the digest by which its header binds them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_MEMBER_GRANTS, MAX_MEMBERS};
use crate::{
    AccountId, Action, Batch, Digest, FinalityHeader, FinalizedBatch, Grant, GrantId, GrantKey,
    Height, LockState, MemberIndex, RestartEffects, RowOutcome, Verdict, read_vector,
};

/// Bound on the grants of all members.
pub const MAX_GRANTS: usize = MAX_MEMBERS * MAX_MEMBER_GRANTS;

/// No member has this index. The root binds a nonzero `unopened_count` as its summary.
pub(super) const UNOPENED_COUNT_OWNER: MemberIndex = MemberIndex(u16::MAX);
/// Stands before the grants of an encoded table with a nonzero `unopened_count`, and is followed by that.
const UNOPENED_COUNT_MARKER: u32 = u32::MAX;

/// Cheap to clone. A change copies and hashes only the grants of the owners that it concerns.
#[derive(Clone, Debug, Default)]
pub struct GrantTable(Option<Arc<Owners>>);

/// Has a grant, or a nonzero `unopened_count`.
#[derive(Debug)]
struct Owners {
    /// The retired account numbers that remain to be opened without a quota.
    unopened_count: u32,
    entries: BTreeMap<MemberIndex, Arc<OwnerGrants>>,
    min_expiry_ms: u64,
    /// The owner of each account whose lock is [`LockState::Revoked`].
    revoked_locks: BTreeMap<AccountId, MemberIndex>,
    root: OnceLock<Digest>,
}

/// The grants of one owner. Never empty.
#[derive(Debug)]
pub(super) struct OwnerGrants {
    /// In increasing order of the account.
    pub grants: Vec<Grant>,
    pub min_expiry_ms: u64,
    pub lock_count: usize,
    has_revoked_lock: bool,
    summary: OnceLock<OwnerSummary>,
}

/// Binds the grants of one owner, and shows whom they name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct OwnerSummary {
    grants_digest: Digest,
    /// In increasing order.
    pub grantees: Vec<MemberIndex>,
}

/// A table with the changes of one batch so far.
pub(super) struct TableUpdate<'a> {
    base: &'a GrantTable,
    changed: BTreeMap<MemberIndex, Vec<Grant>>,
    pub unopened_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the grants do not have the grant root of height {0}")]
pub struct GrantRootError(pub Height);

impl GrantTable {
    /// `None` unless `grants` are in increasing order of their keys, and within the limits.
    pub fn from_grants(grants: &[Grant]) -> Option<Self> {
        let groups = grants.chunk_by(|left, right| left.id.get_owner() == right.id.get_owner());
        let is_valid = grants.is_sorted_by(|left, right| left.get_key() < right.get_key())
            && groups.clone().all(|group| group.len() <= MAX_MEMBER_GRANTS);
        let changed = groups.map(|group| (group[0].id.get_owner(), group.to_vec())).collect();
        is_valid.then(|| TableUpdate { changed, ..TableUpdate::new(&Self::default()) }.into_table())
    }

    /// In increasing order of their keys.
    pub fn iterate_grants(&self) -> impl Iterator<Item = &Grant> {
        self.iterate_owners().flat_map(|(_, owned)| &owned.grants)
    }

    /// The table for the verdicts of the next batch of the same epoch. It takes the verdicts of `batch`
    /// as they are, so a valid batch needs no other input. No header binds it, because it marks no grant
    /// as [`LockState::Proved`] or [`LockState::Void`].
    #[must_use]
    pub fn apply_batch(&self, timestamp_ms: u64, batch: &Batch) -> Self {
        self.apply_executed_batch(timestamp_ms, batch, &[])
    }

    #[must_use]
    pub fn apply_finalized_batch(&self, finalized: &FinalizedBatch) -> Self {
        let timestamp_ms = finalized.header().timestamp_ms;
        self.apply_executed_batch(timestamp_ms, &finalized.batch, &finalized.outcomes)
    }

    /// The table that the header of `batch` binds.
    #[must_use]
    pub fn apply_executed_batch(
        &self,
        timestamp_ms: u64,
        batch: &Batch,
        outcomes: &[RowOutcome],
    ) -> Self {
        let restart = batch.get_grant_decisions().and_then(|decisions| decisions.restart.as_ref());
        let table = self.apply_restart(restart);
        let mut update = table.start_update(timestamp_ms);
        if batch.seal.is_some() {
            update.remove_void_grants();
        }
        for action in batch.seal.iter().flat_map(|seal| seal.iterate_actions()) {
            update.apply_action(action);
        }
        if let Some(decisions) = batch.get_grant_decisions() {
            decisions.suspended_owners.iter().for_each(|&owner| update.end_unlocked(owner));
            for openings in &decisions.waived_openings {
                update.unopened_count = update.unopened_count.saturating_sub(openings.count);
            }
            for (index, verdict) in &decisions.verdicts {
                match (*verdict, outcomes.get(*index as usize)) {
                    (Verdict::GrantedIfOwner(grant), Some(RowOutcome::InsufficientFunds))
                        if grant.terms.is_locked =>
                    {
                        update.insert_grant(Grant { lock_state: LockState::Proved, ..grant })
                    }
                    (Verdict::GrantedIfOwner(grant), Some(&outcome))
                        if !verdict.explains_outcome(outcome) =>
                    {
                        update.insert_grant(Grant { lock_state: LockState::Void, ..grant })
                    }
                    _ => update.apply_verdict(verdict),
                }
            }
        }
        update.into_table()
    }

    pub(super) fn apply_restart(&self, effects: Option<&RestartEffects>) -> Self {
        let Some(effects) = effects else { return self.clone() };
        let mut update = TableUpdate::new(self);
        update.unopened_count = effects.unopened_count.unwrap_or(update.unopened_count);
        for (owner, _) in self.iterate_owners() {
            if effects.ends_unlocked_grants {
                update.end_unlocked(owner);
            }
            for Grant { terms, .. } in update.edit_grants(owner) {
                terms.expiry_ms = effects.convert_expiry(terms.expiry_ms);
            }
        }
        update.remove_void_grants();
        effects.revoked_members.iter().for_each(|&member| update.revoke_grants(member));
        effects.ended_grants.iter().for_each(|&id| update.end_grant(id));
        update.into_table()
    }

    pub(super) fn has_revoked_lock(&self) -> bool {
        self.0.as_ref().is_some_and(|owners| !owners.revoked_locks.is_empty())
    }

    /// `None` for the empty table, so that the headers of a ledger without grants have no such field.
    pub fn compute_root(&self) -> Option<Digest> {
        Some(*self.0.as_ref()?.root.get_or_init(|| {
            let count = self.summarize_unopened_count();
            let summaries =
                self.iterate_owners().map(|(owner, owned)| (owner, owned.get_summary()));
            hash_summaries(summaries.chain(count.iter().map(|it| (UNOPENED_COUNT_OWNER, it))))
        }))
    }

    pub(super) fn summarize_unopened_count(&self) -> Option<OwnerSummary> {
        let count = Some(self.get_unopened_count()).filter(|&count| count > 0)?;
        let grants_digest = Digest::compute("unopened accounts", &count);
        Some(OwnerSummary { grants_digest, grantees: Vec::new() })
    }

    /// The retired account numbers that remain to be opened without a quota. The root binds it.
    pub fn get_unopened_count(&self) -> u32 {
        self.0.as_ref().map_or(0, |owners| owners.unopened_count)
    }

    pub fn with_unopened_count(&self, unopened_count: u32) -> Self {
        TableUpdate { unopened_count, ..TableUpdate::new(self) }.into_table()
    }

    pub fn check_root(&self, header: &FinalityHeader) -> Result<(), GrantRootError> {
        let is_bound = self.compute_root() == header.grant_root;
        is_bound.then_some(()).ok_or(GrantRootError(header.height))
    }

    /// Starts with the removal of the grants that have expired at `timestamp_ms`.
    pub(super) fn start_update(&self, timestamp_ms: u64) -> TableUpdate<'_> {
        let mut update = TableUpdate::new(self);
        if self.0.as_ref().is_some_and(|owners| owners.min_expiry_ms <= timestamp_ms) {
            let owners = self.iterate_owners();
            for (owner, _) in owners.filter(|(_, owned)| owned.min_expiry_ms <= timestamp_ms) {
                update.edit_grants(owner).retain(|grant| grant.terms.expiry_ms > timestamp_ms);
            }
        }
        update
    }

    pub(super) fn iterate_owners(&self) -> impl Iterator<Item = (MemberIndex, &OwnerGrants)> {
        let entries = self.0.iter().flat_map(|owners| &owners.entries);
        entries.map(|(&owner, owned)| (owner, &**owned))
    }

    fn get_owned(&self, owner: MemberIndex) -> Option<&OwnerGrants> {
        self.0.as_ref()?.entries.get(&owner).map(|owned| &**owned)
    }
}

impl<'a> TableUpdate<'a> {
    fn new(base: &'a GrantTable) -> Self {
        Self { base, changed: BTreeMap::new(), unopened_count: base.get_unopened_count() }
    }

    pub fn get_grants(&self, owner: MemberIndex) -> &[Grant] {
        let unchanged = || self.base.get_owned(owner).map(|owned| &owned.grants);
        self.changed.get(&owner).or_else(unchanged).map_or(&[], Vec::as_slice)
    }

    pub fn find_by_key(&self, key: GrantKey) -> Option<&Grant> {
        let grants = self.get_grants(key.owner);
        let index = grants.binary_search_by_key(&key.account, |grant| grant.terms.account);
        index.ok().map(|index| &grants[index])
    }

    pub fn find_by_id(&self, id: GrantId) -> Option<&Grant> {
        self.get_grants(id.get_owner()).iter().find(|grant| grant.id == id)
    }

    /// If it is false, no transfer of `owner` needs a look-up.
    pub fn may_have_lock(&self, owner: MemberIndex) -> bool {
        self.changed.contains_key(&owner)
            || self.base.get_owned(owner).is_some_and(|owned| owned.lock_count > 0)
    }

    /// Whether the lock on `account` is [`LockState::Revoked`].
    pub fn is_lock_revoked(&self, account: AccountId) -> bool {
        let owner = self.base.0.as_ref().and_then(|owners| owners.revoked_locks.get(&account));
        let grant = owner.and_then(|&owner| self.find_by_key(GrantKey { owner, account }));
        grant.is_some_and(|grant| grant.lock_state == LockState::Revoked)
    }

    pub fn apply_verdict(&mut self, verdict: &Verdict) {
        match verdict {
            Verdict::Granted(grant) | Verdict::GrantedIfOwner(grant) => self.insert_grant(*grant),
            Verdict::Ended(ended) => self.end_grant(ended.id),
            Verdict::Denied(_) => {}
        }
    }

    /// Locks stay, or a defaulter could free its collateral by revoking its own key.
    pub fn end_unlocked(&mut self, owner: MemberIndex) {
        self.edit_grants(owner).retain(|grant| grant.terms.is_locked);
    }

    /// Only a proved lock stops deposits, or any member could block another's account.
    fn revoke_grants(&mut self, owner: MemberIndex) {
        self.end_unlocked(owner);
        for grant in self.edit_grants(owner) {
            if grant.lock_state == LockState::Proved {
                grant.lock_state = LockState::Revoked;
            }
        }
    }

    fn remove_void_grants(&mut self) {
        let is_void = |grant: &Grant| grant.lock_state == LockState::Void;
        for (owner, owned) in self.base.iterate_owners() {
            if owned.grants.iter().any(is_void) {
                self.edit_grants(owner).retain(|grant| !is_void(grant));
            }
        }
    }

    fn insert_grant(&mut self, grant: Grant) {
        let grants = self.edit_grants(grant.id.get_owner());
        match grants.binary_search_by_key(&grant.get_key(), Grant::get_key) {
            Ok(index) => grants[index] = grant,
            Err(index) => grants.insert(index, grant),
        }
    }

    fn end_grant(&mut self, id: GrantId) {
        self.edit_grants(id.get_owner()).retain(|grant| grant.id != id);
    }

    fn apply_action(&mut self, action: &Action) {
        match *action {
            Action::RevokeTransferKey { member } => self.revoke_grants(member),
            Action::SetFrozen { member, is_frozen: true } => self.end_unlocked(member),
            Action::EndGrant { grant_id } => self.end_grant(grant_id),
            Action::SetFrozen { is_frozen: false, .. }
            | Action::SetTransferKey { .. }
            | Action::SetValidatorKey { .. }
            | Action::SetAdminKey { .. }
            | Action::CancelAdminKey { .. }
            | Action::AddMember(_)
            | Action::RemoveMember { .. }
            | Action::SetQuota(_)
            | Action::SetArchivist { .. }
            | Action::SetSetting { .. }
            | Action::SetRulesVersion { .. }
            | Action::SwitchCircuit
            | Action::Restart { .. }
            | Action::BindSignatures { .. }
            | Action::CertifyHeights { .. }
            | Action::UseSequence { .. }
            | Action::DiscardHeights { .. }
            | Action::WaiveQuotas { .. }
            | Action::KeepMembership { .. } => {}
        }
    }

    fn edit_grants(&mut self, owner: MemberIndex) -> &mut Vec<Grant> {
        let copy_grants = || self.base.get_owned(owner).map(|owned| owned.grants.clone());
        self.changed.entry(owner).or_insert_with(|| copy_grants().unwrap_or_default())
    }

    fn into_table(self) -> GrantTable {
        let unopened_count = self.unopened_count;
        if self.changed.is_empty() && unopened_count == self.base.get_unopened_count() {
            return self.base.clone();
        }
        let mut entries = self.base.0.as_ref().map(|base| base.entries.clone()).unwrap_or_default();
        for (owner, grants) in self.changed {
            match OwnerGrants::new(grants) {
                Some(owned) => entries.insert(owner, Arc::new(owned)),
                None => entries.remove(&owner),
            };
        }
        let min_expiry_ms = entries.values().map(|owned| owned.min_expiry_ms).min();
        let min_expiry_ms = min_expiry_ms.or((unopened_count > 0).then_some(u64::MAX));
        let revoked_locks = (entries.values().filter(|owned| owned.has_revoked_lock))
            .flat_map(|owned| &owned.grants)
            .filter(|grant| grant.lock_state == LockState::Revoked)
            .map(|grant| (grant.terms.account, grant.id.get_owner()))
            .collect();
        GrantTable(min_expiry_ms.map(|min_expiry_ms| {
            let root = OnceLock::new();
            Arc::new(Owners { unopened_count, entries, min_expiry_ms, revoked_locks, root })
        }))
    }
}

impl OwnerGrants {
    fn new(grants: Vec<Grant>) -> Option<Self> {
        let min_expiry_ms = grants.iter().map(|grant| grant.terms.expiry_ms).min()?;
        let lock_count = grants.iter().filter(|grant| grant.terms.is_locked).count();
        let has_revoked_lock = grants.iter().any(|grant| grant.lock_state == LockState::Revoked);
        Some(Self { grants, min_expiry_ms, lock_count, has_revoked_lock, summary: OnceLock::new() })
    }

    pub fn get_summary(&self) -> &OwnerSummary {
        self.summary.get_or_init(|| OwnerSummary::new(&self.grants))
    }
}

impl OwnerSummary {
    pub fn new(grants: &[Grant]) -> Self {
        let grantees: BTreeSet<_> = grants.iter().map(|grant| grant.terms.grantee).collect();
        let grants_digest = Digest::compute("owner grants", &grants);
        Self { grants_digest, grantees: grantees.into_iter().collect() }
    }
}

pub(super) fn hash_summaries<'a>(
    summaries: impl Iterator<Item = (MemberIndex, &'a OwnerSummary)>,
) -> Digest {
    Digest::compute("grant table", &summaries.collect::<Vec<_>>())
}

impl PartialEq for GrantTable {
    fn eq(&self, other: &Self) -> bool {
        self.compute_root() == other.compute_root()
    }
}

impl Eq for GrantTable {}

impl BorshSerialize for GrantTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.get_unopened_count() > 0 {
            (UNOPENED_COUNT_MARKER, self.get_unopened_count()).serialize(writer)?;
        }
        self.iterate_grants().collect::<Vec<_>>().serialize(writer)
    }
}

impl BorshDeserialize for GrantTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (unopened_count, grant_count) = match u32::deserialize_reader(reader)? {
            UNOPENED_COUNT_MARKER => BorshDeserialize::deserialize_reader(reader)?,
            grant_count => (0, grant_count),
        };
        let prefix = grant_count.to_le_bytes();
        let grants = read_vector(&mut prefix.chain(reader), "grant count", MAX_GRANTS)?;
        let table = Self::from_grants(&grants).ok_or_else(|| {
            let message = "the grants are out of order, or an owner has too many";
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        Ok(table.with_unopened_count(unopened_count))
    }
}
