//! The configuration of one epoch, and the effect of a change on it.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use crate::limits::{
    ADMIN_KEY_NOTICE_MS, BRIDGED_PARAMETERS, CIRCUIT_1_PARAMETERS, MAX_CHANGE_ACTIONS, MAX_MEMBERS,
    MAX_NAME_BYTES,
};
use crate::{
    AccountId, AccountRange, Action, Authority, ChangeError, ChangeProposal, Digest,
    Ed25519PublicKey, Epoch, GenesisDescriptor, LedgerClock, MemberIndex, NewKey, NewMember,
    NewValidatorKey, Operation, QuotaWaivers, Rules, Setting, ValidatorIndex, ValidatorPublicKey,
    compute_quorum,
};

/// Each seal pauses ordering, so all members together regain one change of their own keys per
/// interval, in equal shares.
const KEY_CHANGE_INTERVAL_MS: u64 = 10_000;
/// The unused changes that all members together can accumulate, and the least share of one.
const TOTAL_KEY_CHANGE_BURST: u64 = 256;
const MIN_KEY_CHANGE_BURST: u64 = 4;
const ARCHIVIST_RULES_VERSION: u16 = 2;
const WAIVER_RULES_VERSION: u16 = 3;

/// It follows from genesis and the seals, so it is never stored or signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochDescriptor {
    pub epoch: Epoch,
    pub rules_version: u16,
    /// Selects the circuit that proves the heights of this epoch.
    pub proof_parameters: Digest,
    /// Values that override each validator's own.
    pub settings: BTreeMap<Setting, u64>,
    pub clock: LedgerClock,
    /// One range for each restart with [`Action::DiscardHeights`].
    pub retired_accounts: Vec<AccountRange>,
    pub quota_waivers: Arc<QuotaWaivers>,
    /// The number of changes that a quorum has approved.
    pub quorum_sequence: u32,
    /// By index. An index is never reused, because accounts name their owners by it.
    pub members: Vec<Arc<MemberRecord>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberRecord {
    pub name: String,
    /// `None` until a member of a ledger without admin keys in genesis registers one.
    pub admin_key: Option<Ed25519PublicKey>,
    /// `None` while revoked.
    pub transfer_key: Option<Ed25519PublicKey>,
    /// `None` once removed.
    pub validator_key: Option<ValidatorPublicKey>,
    pub is_frozen: bool,
    pub is_archivist: bool,
    pub admin_key_notice: Option<AdminKeyNotice>,
    /// The number of changes that the member has approved alone, or that have [`Action::UseSequence`].
    pub sequence: u32,
    /// The time at which the member has regained its whole burst of changes.
    rate_limit_reset_ms: u64,
}

/// The quorum's replacement of an admin key, which a member that still has its key can contest. The
/// old key may be stolen, so meanwhile it can only revoke the transfer key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct AdminKeyNotice {
    pub key: Ed25519PublicKey,
    /// The timestamp from which the holder of `key` can install it.
    pub end_ms: u64,
}

impl MemberRecord {
    /// The key under which the member's requests are valid.
    pub fn get_request_key(&self) -> Option<Ed25519PublicKey> {
        self.transfer_key.filter(|_| !self.is_frozen)
    }

    pub fn get_identity_key(&self) -> Option<Ed25519PublicKey> {
        self.validator_key.map(|key| key.identity_key)
    }

    /// Whether `key` is in force for the member, in any role.
    pub fn has_key(&self, key: Ed25519PublicKey) -> bool {
        [self.admin_key, self.transfer_key, self.get_identity_key()].contains(&Some(key))
    }
}

impl EpochDescriptor {
    pub fn from_genesis(genesis: &GenesisDescriptor) -> Self {
        let members = genesis.members.iter().enumerate().map(|(index, member)| {
            let (identity_key, voting_key) = (member.identity_key, member.voting_key);
            Arc::new(MemberRecord {
                name: member.name.clone(),
                admin_key: genesis.admin_keys.get(index).copied().flatten(),
                transfer_key: Some(member.transfer_key),
                validator_key: Some(ValidatorPublicKey { identity_key, voting_key }),
                ..MemberRecord::default()
            })
        });
        Self {
            epoch: Epoch(0),
            rules_version: genesis.rules_version,
            proof_parameters: genesis.proof_parameters,
            settings: BTreeMap::new(),
            clock: LedgerClock::default(),
            retired_accounts: Vec::new(),
            quota_waivers: Arc::default(),
            quorum_sequence: 0,
            members: members.collect(),
        }
    }

    pub fn get_member(&self, member: MemberIndex) -> Result<&MemberRecord, ChangeError> {
        let record = self.members.get(member.as_usize());
        record.map(Arc::as_ref).ok_or(ChangeError::UnknownMember(member))
    }

    pub fn iterate_members(&self) -> impl Iterator<Item = (MemberIndex, &MemberRecord)> {
        (0..).map(MemberIndex).zip(self.members.iter().map(Arc::as_ref))
    }

    pub fn find_member(&self, predicate: impl Fn(&MemberRecord) -> bool) -> Option<MemberIndex> {
        self.iterate_members().find(|(_, record)| predicate(record)).map(|(member, _)| member)
    }

    pub fn iterate_validators(
        &self,
    ) -> impl Iterator<Item = (ValidatorIndex, &ValidatorPublicKey)> {
        self.iterate_members()
            .filter_map(|(member, record)| Some((member.into(), record.validator_key.as_ref()?)))
    }

    /// The archivists that still run a validator.
    pub fn list_archivists(&self) -> Vec<ValidatorIndex> {
        let validators = self.iterate_validators().map(|(validator, _)| validator);
        validators.filter(|validator| self.members[validator.as_usize()].is_archivist).collect()
    }

    /// The least account that is above every retired one.
    pub fn get_retired_end(&self) -> AccountId {
        let ranges = self.retired_accounts.iter().filter(|range| range.start < range.end);
        ranges.map(|range| range.end).max().unwrap_or_default()
    }

    /// The account numbers that are retired, and the first one after them, which any member may have opened.
    /// 0 if none is retired.
    pub fn count_used_numbers(&self) -> u32 {
        let AccountId(end) = self.get_retired_end();
        end.saturating_add((end > 0).into())
    }

    /// The sequence number of the next change of `authority`.
    pub fn get_sequence(&self, authority: Authority) -> Result<u32, ChangeError> {
        match authority {
            Authority::Member(member) => Ok(self.get_member(member)?.sequence),
            Authority::Quorum => Ok(self.quorum_sequence),
        }
    }

    /// The notice whose key `proposal` installs, if it does only that.
    pub fn find_claimed_notice(&self, proposal: &ChangeProposal) -> Option<AdminKeyNotice> {
        let [Action::SetAdminKey { member, key }] = proposal.actions[..] else { return None };
        let notice = self.get_member(member).ok()?.admin_key_notice?;
        (proposal.authority == Authority::Member(member) && notice.key == key.public_key)
            .then_some(notice)
    }

    /// The descriptor after `proposal` takes effect at `now_ms`, with the same epoch number. Checks
    /// everything but signatures.
    pub fn apply_proposal(
        &self,
        proposal: &ChangeProposal,
        now_ms: u64,
    ) -> Result<Self, ChangeError> {
        let ChangeProposal { authority, sequence, expiry_ms, ref actions } = *proposal;
        let expected = self.get_sequence(authority)?;
        if !(1..=MAX_CHANGE_ACTIONS).contains(&actions.len()) {
            return Err(ChangeError::ActionCount(actions.len()));
        } else if sequence != expected {
            return Err(ChangeError::Sequence { authority, actual: sequence, expected });
        } else if expiry_ms < now_ms {
            return Err(ChangeError::Expired { expiry_ms, now_ms });
        } else if self.proof_parameters == CIRCUIT_1_PARAMETERS
            && actions.iter().any(|action| matches!(action, Action::SetQuota(_)))
        {
            return Err(ChangeError::QuotaNeedsCircuit2);
        }
        let mut next = self.clone();
        match (authority, self.find_claimed_notice(proposal)) {
            (Authority::Member(member), None) => next.record_own_change(member, actions, now_ms)?,
            (Authority::Member(member), Some(notice)) => next.end_notice(member, notice, now_ms)?,
            (Authority::Quorum, _) => next.quorum_sequence += 1,
        }
        for action in actions {
            match (authority, action) {
                (Authority::Quorum, &Action::SetAdminKey { member, ref key }) => {
                    let (key, end_ms) =
                        (next.check_unused(key)?, now_ms.saturating_add(ADMIN_KEY_NOTICE_MS));
                    next.get_member_mut(member)?.admin_key_notice =
                        Some(AdminKeyNotice { key, end_ms });
                }
                _ => next.apply_action(action)?,
            }
        }
        if Rules::find(next.rules_version).is_ok_and(|rules| rules.applies_restarts) {
            next.convert_notices(&self.clock);
        }
        if let Some((_, unix_ms)) =
            proposal.find_retired_accounts().zip(proposal.find_restart_time_ms())
        {
            next.limit_kept_times(next.clock.to_timestamp_ms(unix_ms).max(now_ms));
        }
        if let Some((range, quotas)) =
            proposal.find_retired_accounts().zip(proposal.find_waived_quotas())
        {
            next.waive_quotas(range.start, quotas)?;
        }
        // The readers of the epoch chain follow a seal to rules of a later release too.
        if let Ok(rules) = Rules::find(next.rules_version) {
            rules.check_circuit(next.proof_parameters).map_err(ChangeError::RulesCircuit)?;
        }
        self.check_continuity(&next).map(|()| next)
    }

    /// The waiver also covers the unopened numbers of earlier restarts.
    fn waive_quotas(&mut self, start: AccountId, quotas: &[u32]) -> Result<(), ChangeError> {
        if let Ok(rules) = Rules::find(self.rules_version) {
            rules.check_active(WAIVER_RULES_VERSION).map_err(ChangeError::Rules)?;
        }
        let range = AccountRange { start, end: self.get_retired_end().max(start) };
        Arc::make_mut(&mut self.quota_waivers).add_range(range, quotas);
        Ok(())
    }

    /// A notice keeps its Unix time across a repair of the ledger's time.
    fn convert_notices(&mut self, previous_clock: &LedgerClock) {
        let records = self.members.iter_mut().filter(|record| record.admin_key_notice.is_some());
        for record in records.filter(|_| self.clock != *previous_clock) {
            if let Some(notice) = &mut Arc::make_mut(record).admin_key_notice {
                notice.end_ms =
                    self.clock.to_timestamp_ms(previous_clock.to_unix_ms(notice.end_ms));
            }
        }
    }

    /// A kept seal may be from clocks that ran ahead. No such seal is later than the restart at `now_ms`.
    fn limit_kept_times(&mut self, now_ms: u64) {
        let max_end_ms = now_ms.saturating_add(ADMIN_KEY_NOTICE_MS);
        for record in &mut self.members {
            let is_late = |notice: AdminKeyNotice| notice.end_ms > max_end_ms;
            if record.rate_limit_reset_ms > now_ms || record.admin_key_notice.is_some_and(is_late) {
                let record = Arc::make_mut(record);
                record.rate_limit_reset_ms = record.rate_limit_reset_ms.min(now_ms);
                record
                    .admin_key_notice
                    .iter_mut()
                    .for_each(|it| it.end_ms = it.end_ms.min(max_end_ms));
            }
        }
    }

    fn end_notice(
        &mut self,
        member: MemberIndex,
        notice: AdminKeyNotice,
        now_ms: u64,
    ) -> Result<(), ChangeError> {
        if now_ms < notice.end_ms {
            return Err(ChangeError::NoticePeriod {
                member,
                minutes: (notice.end_ms - now_ms).div_ceil(60_000),
            });
        }
        let record = self.get_member_mut(member)?;
        record.sequence += 1;
        // A thief of the old key may have used the whole burst to install its own keys.
        (record.admin_key_notice, record.rate_limit_reset_ms) = (None, 0);
        Ok(())
    }

    fn record_own_change(
        &mut self,
        member: MemberIndex,
        actions: &[Action],
        now_ms: u64,
    ) -> Result<(), ChangeError> {
        let member_count = self.members.len() as u64;
        let record = self.get_member_mut(member)?;
        let mut kinds = HashSet::new();
        let is_permitted = |action: &Action| {
            let is_joining =
                matches!(action, Action::SetValidatorKey { .. }) && record.validator_key.is_none();
            action.is_key_change()
                && action.get_member() == Some(member)
                && !is_joining
                && kinds.insert(std::mem::discriminant(action))
        };
        let is_revocation = matches!(actions, [Action::RevokeTransferKey { .. }]);
        if !actions.iter().all(is_permitted) {
            return Err(ChangeError::NeedsQuorum(member));
        } else if record.is_frozen && !is_revocation {
            return Err(ChangeError::Frozen(member));
        } else if record.admin_key_notice.is_some() && !is_revocation {
            return Err(ChangeError::UnderNotice(member));
        }
        record.sequence += 1;
        // A revocation is free: it can follow only a change that was not.
        if !is_revocation {
            let interval_ms = member_count * KEY_CHANGE_INTERVAL_MS;
            let burst = (TOTAL_KEY_CHANGE_BURST / member_count).max(MIN_KEY_CHANGE_BURST);
            record.rate_limit_reset_ms =
                record.rate_limit_reset_ms.max(now_ms).saturating_add(interval_ms);
            let delay_ms =
                (record.rate_limit_reset_ms - now_ms).saturating_sub(burst * interval_ms);
            if delay_ms > 0 {
                return Err(ChangeError::RateLimited { member, delay_ms });
            }
        }
        Ok(())
    }

    fn apply_action(&mut self, action: &Action) -> Result<(), ChangeError> {
        match *action {
            Action::SetTransferKey { member, ref key } => {
                self.get_member_mut(member)?.transfer_key = Some(self.check_unused(key)?);
            }
            Action::RevokeTransferKey { member } => {
                let record = self.get_member_mut(member)?;
                record.admin_key.ok_or(ChangeError::NoAdminKey(member))?;
                record.transfer_key.take().ok_or(ChangeError::NoTransferKey(member))?;
            }
            Action::SetValidatorKey { member, ref key } => self.set_validator_key(member, key)?,
            Action::SetAdminKey { member, ref key } => {
                self.get_member_mut(member)?.admin_key = Some(self.check_unused(key)?);
            }
            Action::CancelAdminKey { member } => {
                let notice = self.get_member_mut(member)?.admin_key_notice.take();
                notice.ok_or(ChangeError::NoNotice(member))?;
            }
            Action::AddMember(ref new_member) => self.add_member(new_member)?,
            Action::RemoveMember { member } => {
                let key = self.get_member_mut(member)?.validator_key.take();
                key.ok_or(ChangeError::NoValidator(member))?;
            }
            Action::SetFrozen { member, is_frozen } => {
                self.get_member_mut(member)?.is_frozen = is_frozen;
            }
            Action::UseSequence { member, sequence } => {
                let record = self.get_member_mut(member)?;
                if record.sequence != sequence {
                    return Err(ChangeError::Superseded(member));
                }
                record.sequence += 1;
            }
            Action::SetQuota(change) => {
                change.check(self.members.len())?;
                Arc::make_mut(&mut self.quota_waivers).set_quota(change);
            }
            Action::EndGrant { grant_id } => {
                let required = Operation::EndGrant(grant_id).get_rules_version();
                let rules = Rules::find(self.rules_version);
                rules.and_then(|rules| rules.check_active(required)).map_err(ChangeError::Rules)?;
            }
            Action::SetArchivist { member, is_archivist } => {
                let rules = Rules::find(self.rules_version);
                rules
                    .and_then(|rules| rules.check_active(ARCHIVIST_RULES_VERSION))
                    .map_err(ChangeError::Rules)?;
                let record = self.get_member_mut(member)?;
                if is_archivist && record.validator_key.is_none() {
                    return Err(ChangeError::NoValidator(member));
                }
                record.is_archivist = is_archivist;
            }
            Action::SetSetting { setting, value } => {
                if !setting.get_range().contains(&value) {
                    return Err(ChangeError::Setting { setting, value });
                }
                self.settings.insert(setting, value);
            }
            Action::SetRulesVersion { version } => {
                let current = std::mem::replace(&mut self.rules_version, version);
                if version <= current {
                    return Err(ChangeError::RulesVersion { actual: version, current });
                }
            }
            Action::SwitchCircuit => {
                if std::mem::replace(&mut self.proof_parameters, BRIDGED_PARAMETERS)
                    != CIRCUIT_1_PARAMETERS
                {
                    return Err(ChangeError::AlreadyOnCircuit2);
                }
            }
            Action::Restart { time_repair, .. } => {
                time_repair.into_iter().for_each(|repair| self.clock.add_repair(repair))
            }
            Action::DiscardHeights { retired_accounts } => {
                self.retired_accounts.push(retired_accounts)
            }
            Action::BindSignatures { .. }
            | Action::CertifyHeights { .. }
            | Action::WaiveQuotas { .. }
            | Action::KeepMembership { .. } => {}
        }
        Ok(())
    }

    fn add_member(&mut self, new_member: &NewMember) -> Result<(), ChangeError> {
        let NewMember { ref name, admin_key, transfer_key, ref validator_key } = *new_member;
        if self.members.len() >= MAX_MEMBERS {
            return Err(ChangeError::MemberCount);
        } else if !is_valid_member_name(name)
            || self
                .find_member(|record| record.name.to_lowercase() == name.to_lowercase())
                .is_some()
        {
            return Err(ChangeError::Name);
        }
        let member = MemberIndex(self.members.len() as u16);
        self.members.push(Arc::new(MemberRecord { name: name.clone(), ..MemberRecord::default() }));
        self.apply_action(&Action::SetAdminKey { member, key: admin_key })?;
        self.apply_action(&Action::SetTransferKey { member, key: transfer_key })?;
        self.set_validator_key(member, validator_key)
    }

    fn set_validator_key(
        &mut self,
        member: MemberIndex,
        key: &NewValidatorKey,
    ) -> Result<(), ChangeError> {
        let (identity_key, voting_key) = (self.check_unused(&key.identity_key)?, key.voting_key);
        if let Some((holder, _)) =
            self.iterate_validators().find(|(_, key)| key.voting_key == voting_key)
        {
            return Err(ChangeError::DuplicateKey(holder.into()));
        }
        self.get_member_mut(member)?.validator_key =
            Some(ValidatorPublicKey { identity_key, voting_key });
        Ok(())
    }

    fn check_unused(&self, key: &NewKey) -> Result<Ed25519PublicKey, ChangeError> {
        let holder = self.find_member(|record| record.has_key(key.public_key));
        holder.map_or(Ok(key.public_key), |holder| Err(ChangeError::DuplicateKey(holder)))
    }

    /// A new validator has to fetch the state first, so the others must form a quorum without it.
    fn check_continuity(&self, next: &Self) -> Result<(), ChangeError> {
        let validator_count = next.iterate_validators().count();
        let continuing_count = (self.members.iter().zip(&next.members))
            .filter(|(old, new)| old.validator_key.is_some() && new.validator_key.is_some())
            .count();
        let quorum = compute_quorum(validator_count);
        let error = ChangeError::NoQuorum { continuing_count, quorum, validator_count };
        (continuing_count >= quorum).then_some(()).ok_or(error)
    }

    /// Links to a removed validator close at the seal. So among the remaining validators, an honest one
    /// must have signed the seal, and thus hold its parent height.
    pub fn check_removals(&self, proposal: &ChangeProposal) -> Result<(), ChangeError> {
        let is_removal = |action: &&Action| matches!(action, Action::RemoveMember { .. });
        let removed_count = proposal.actions.iter().filter(is_removal).count();
        let validator_count = self.iterate_validators().count();
        let non_signer_count = validator_count - compute_quorum(validator_count);
        let max_count = (0..validator_count)
            .rfind(|count| compute_quorum(validator_count - count) > non_signer_count)
            .unwrap_or(0);
        let error = ChangeError::TooManyRemovals { removed_count, max_count };
        (removed_count <= max_count).then_some(()).ok_or(error)
    }

    fn get_member_mut(&mut self, member: MemberIndex) -> Result<&mut MemberRecord, ChangeError> {
        let record = self.members.get_mut(member.as_usize());
        record.map(Arc::make_mut).ok_or(ChangeError::UnknownMember(member))
    }
}

pub fn is_valid_member_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.chars().any(char::is_control)
}
