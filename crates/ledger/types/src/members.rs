//! The members of one epoch, which sign requests and approve changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::keys::EpochKeys;
use crate::limits::{MIN_EPOCH_MS, RULES_VERSION};
use crate::{
    AccountId, AccountRange, Action, ApprovedChange, CertifiedSeal, ChangeError, Epoch,
    EpochDescriptor, FinalityHeader, GenesisDescriptor, GenesisRoot, GrantId, Height, LedgerId,
    MemberIndex, QuotaWaivers, Request, RequestError, RequestScheme, RestartEffects, Rules,
    RulesError, Seal, SealError, TimelineId, ValidatorIndex,
};

/// Cheap to clone.
#[derive(Clone)]
pub struct MemberRegistry {
    ledger: LedgerId,
    epoch: Epoch,
    /// The timestamp of the previous epoch's last height.
    start_ms: u64,
    /// Above every timestamp of the earlier epochs that accepted any request id.
    unbound_ids_end_ms: u64,
    member_count: usize,
    pub(crate) rules_version: u16,
    pub(crate) timeline_id: Option<TimelineId>,
    retired_accounts: Arc<[AccountRange]>,
    pub(crate) quota_waivers: Arc<QuotaWaivers>,
    /// See [`Self::is_ended_by_kept_seal`].
    ended_grants: Arc<BTreeSet<GrantId>>,
    /// See [`Self::check_key_is_confirmed`].
    unconfirmed_members: Arc<BTreeSet<MemberIndex>>,
    /// With the first height of the epoch, if that follows a restart.
    restart_effects: Option<(Height, Arc<RestartEffects>)>,
    scheme: Arc<dyn RequestScheme>,
}

impl MemberRegistry {
    /// The members of epoch 0.
    pub fn new(genesis: &GenesisDescriptor) -> Self {
        let (ledger, descriptor) = (LedgerId::new(genesis), EpochDescriptor::from_genesis(genesis));
        let keys = EpochKeys::new(ledger.genesis_root, Arc::new(descriptor), None);
        Self::with_scheme(ledger, genesis.members.len(), Arc::new(keys))
            .with_rules_version(genesis.rules_version)
    }

    /// The members of epoch 0 under the latest rules.
    pub fn with_scheme(
        ledger: LedgerId,
        member_count: usize,
        scheme: Arc<dyn RequestScheme>,
    ) -> Self {
        Self {
            ledger,
            epoch: Epoch(0),
            start_ms: 0,
            unbound_ids_end_ms: 0,
            member_count,
            rules_version: RULES_VERSION,
            timeline_id: None,
            retired_accounts: Arc::default(),
            quota_waivers: Arc::default(),
            ended_grants: Arc::default(),
            unconfirmed_members: Arc::default(),
            restart_effects: None,
            scheme,
        }
    }

    #[must_use]
    pub fn with_rules_version(self, rules_version: u16) -> Self {
        Self { rules_version, ..self }
    }

    /// The members of the next epoch, which follows `last_header`.
    pub fn create_successor(
        &self,
        last_header: &FinalityHeader,
        member_count: usize,
        scheme: Arc<dyn RequestScheme>,
    ) -> Self {
        let (epoch, start_ms) = (self.epoch.next(), last_header.timestamp_ms);
        let unbound_ids_end_ms = if self.binds_ids_since(u64::MAX) {
            self.unbound_ids_end_ms
        } else {
            start_ms.saturating_add(1)
        };
        Self { epoch, start_ms, unbound_ids_end_ms, member_count, scheme, ..self.clone() }
    }

    /// Follows [`Self::create_successor`]. `link` leads from the descriptor `previous` to `next`.
    pub(crate) fn apply_seal(
        &mut self,
        link: &CertifiedSeal,
        previous: &EpochDescriptor,
        next: &EpochDescriptor,
    ) {
        self.rules_version = next.rules_version;
        self.retired_accounts = next.retired_accounts[..].into();
        self.quota_waivers = next.quota_waivers.clone();
        self.update_unconfirmed_members(&link.seal);
        let height = link.header().height.next();
        if link.seal.find_restart().is_some()
            && self.get_rules().is_ok_and(|rules| rules.applies_restarts)
        {
            // A restart can follow another without a batch between them.
            let mut effects = self.get_restart_effects(height).cloned().unwrap_or_else(|| {
                RestartEffects { previous_clock: previous.clock.clone(), ..Default::default() }
            });
            effects.add_seal(link);
            effects.clock = next.clock.clone();
            if next.quota_waivers.ranges.len() > previous.quota_waivers.ranges.len() {
                effects.unopened_count =
                    next.quota_waivers.ranges.last().map(AccountRange::count_accounts);
            }
            Arc::make_mut(&mut self.ended_grants).extend(&effects.ended_grants);
            self.restart_effects = Some((height, Arc::new(effects)));
        }
    }

    fn update_unconfirmed_members(&mut self, seal: &Seal) {
        let unconfirmed = Arc::make_mut(&mut self.unconfirmed_members);
        for ApprovedChange { proposal, approvals } in &seal.changes {
            if proposal.find_retired_accounts().is_some() {
                unconfirmed.extend((0..self.member_count as u16).map(MemberIndex));
            }
            if proposal.keeps_membership() {
                approvals.iter().for_each(|approval| _ = unconfirmed.remove(&approval.member));
            }
            for action in &proposal.actions {
                if let Action::SetTransferKey { member, .. } = action {
                    unconfirmed.remove(member);
                }
            }
        }
    }

    /// Rule D11. Fails if `member` has neither approved the last restart that may discard heights, nor
    /// approved a restart or replaced its transfer key since. Validators hold different approvals of one
    /// restart, so this decides only whether to accept a request from a client, and never a vote.
    pub fn check_key_is_confirmed(&self, member: MemberIndex) -> Result<(), RequestError> {
        let is_confirmed = !self.unconfirmed_members.contains(&member);
        is_confirmed.then_some(()).ok_or(RequestError::UnconfirmedKey(member))
    }

    pub(crate) fn get_restart_effects(&self, height: Height) -> Option<&RestartEffects> {
        self.restart_effects.as_ref().filter(|entry| entry.0 == height).map(|entry| &*entry.1)
    }

    /// Whether a quorum has ended the grant in heights that a restart has discarded. A repeat of its creation
    /// would give it that id again.
    pub fn is_ended_by_kept_seal(&self, grant_id: GrantId) -> bool {
        self.ended_grants.contains(&grant_id)
    }

    pub(crate) fn has_retired_accounts(&self) -> bool {
        !self.retired_accounts.is_empty()
    }

    /// See [`Action::DiscardHeights`](crate::Action::DiscardHeights).
    pub fn is_retired(&self, account: AccountId) -> bool {
        self.retired_accounts.iter().any(|range| range.contains_account(account))
    }

    pub fn genesis_root(&self) -> GenesisRoot {
        self.ledger.genesis_root
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn member_count(&self) -> usize {
        self.member_count
    }

    pub fn get_rules(&self) -> Result<&'static Rules, RulesError> {
        Rules::find(self.rules_version)
    }

    pub fn salts_batches(&self) -> bool {
        self.get_rules().is_ok_and(|rules| rules.salts_batches)
    }

    /// The timeline that a request with keys must name. `None` until the first restart under rules
    /// version 2, or that may discard heights, so that the seal of those rules invalidates no request.
    pub fn get_timeline_id(&self) -> Option<TimelineId> {
        self.timeline_id
    }

    /// Whether `request`, if it verifies in the earlier or later epoch `other`, also verifies here.
    pub fn accepts_request_of(&self, other: &Self, request: &Request) -> bool {
        self.timeline_id == other.timeline_id
            && self.has_same_key(other, request.key.member)
            && request.check_form(self).is_ok()
            && request.check_bindings(self).is_ok()
    }

    /// Whether the id of every request that was ordered at `timestamp_ms` or later names its expiry.
    pub fn binds_ids_since(&self, timestamp_ms: u64) -> bool {
        self.get_rules().is_ok_and(|rules| rules.binds_request_id)
            && self.unbound_ids_end_ms <= timestamp_ms
    }

    /// Whether `member` is frozen, or its transfer key revoked.
    pub fn is_suspended(&self, member: MemberIndex) -> bool {
        self.scheme.get_request_key(member).is_none()
    }

    pub fn has_same_key(&self, other: &Self, member: MemberIndex) -> bool {
        self.scheme.get_request_key(member) == other.scheme.get_request_key(member)
    }

    /// The least timestamp of this epoch's seal.
    pub fn get_earliest_seal_ms(&self) -> u64 {
        self.start_ms.saturating_add(MIN_EPOCH_MS)
    }

    /// Checks that a seal with the timestamp `now_ms` could consist of `change`.
    pub fn check_change(&self, change: &ApprovedChange, now_ms: u64) -> Result<(), ChangeError> {
        let results = self.scheme.check_changes(std::slice::from_ref(change), now_ms);
        results.into_iter().chain([self.scheme.check_new_proposal(&change.proposal)]).collect()
    }

    /// The seal of those `changes` that are valid together at `timestamp_ms`. Returns `None` if
    /// there is none, or if it is too early for a seal. Each has passed [`Self::check_change`].
    pub fn build_seal(
        &self,
        leader: ValidatorIndex,
        changes: &[ApprovedChange],
        timestamp_ms: u64,
    ) -> Option<Seal> {
        if timestamp_ms < self.get_earliest_seal_ms() {
            return None;
        }
        let mut changes = changes.to_vec();
        changes.sort_by_key(|change| change.proposal.authority);
        changes.dedup_by_key(|change| change.proposal.authority);
        let mut results = self.scheme.check_changes(&changes, timestamp_ms).into_iter();
        changes.retain(|_| results.next() == Some(Ok(())));
        (!changes.is_empty()).then_some(Seal { epoch: self.epoch, leader, changes })
    }

    /// `seal` has a valid form.
    pub(crate) fn check_seal(&self, seal: &Seal, timestamp_ms: u64) -> Result<(), SealError> {
        if timestamp_ms < self.get_earliest_seal_ms() {
            return Err(SealError::TooEarly(timestamp_ms.saturating_sub(self.start_ms)));
        }
        let results = self.scheme.check_changes(&seal.changes, timestamp_ms);
        Ok(results.into_iter().collect::<Result<(), _>>()?)
    }

    pub(crate) fn scheme(&self) -> &dyn RequestScheme {
        &*self.scheme
    }
}
