//! The verified chain of epochs from genesis.

use std::sync::Arc;

use parking_lot::RwLock;
use rayon::prelude::*;

use crate::keys::EpochKeys;
use crate::limits::MAX_SEAL_PAGE_BYTES;
use crate::{
    CertifiedSeal, Committee, Digest, Epoch, EpochDescriptor, FinalityCertificate, FinalityHeader,
    GenesisDescriptor, GenesisError, GenesisRoot, Height, LedgerClock, LedgerId, MemberRegistry,
    RequestError, SealChain, SealError, SignedRequest, Timeline, VerificationError, Verified,
};

const SEALS_PER_CHUNK: usize = 64;

/// Append-only. Clones share their epochs, so all see a seal that one of them adds.
#[derive(Clone)]
pub struct EpochHistory(Arc<Shared>);

struct Shared {
    genesis: GenesisDescriptor,
    ledger: LedgerId,
    /// By epoch number, and never empty.
    epochs: RwLock<Vec<Arc<EpochState>>>,
}

/// One epoch's configuration, with the verifiers of its signatures.
pub struct EpochState {
    pub descriptor: Arc<EpochDescriptor>,
    pub committee: Committee,
    pub members: MemberRegistry,
    /// The seal of the previous epoch. `None` in epoch 0.
    pub previous_seal: Option<CertifiedSeal>,
    /// The restarts before this epoch.
    pub timeline: Timeline,
    pub(super) keys: Arc<EpochKeys>,
}

impl EpochHistory {
    pub fn new(genesis: GenesisDescriptor) -> Result<Self, GenesisError> {
        let first = EpochState::from_genesis(&genesis)?;
        let (ledger, epochs) = (first.committee.ledger(), RwLock::new(vec![Arc::new(first)]));
        Ok(Self(Arc::new(Shared { genesis, ledger, epochs })))
    }

    /// A separate history of the same ledger, with only the epochs up to `last`.
    pub fn copy_through(&self, last: Epoch) -> Self {
        let epochs = self.0.epochs.read().iter().take(last.as_usize() + 1).cloned().collect();
        let (genesis, ledger) = (self.0.genesis.clone(), self.0.ledger);
        Self(Arc::new(Shared { genesis, ledger, epochs: RwLock::new(epochs) }))
    }

    pub fn genesis(&self) -> &GenesisDescriptor {
        &self.0.genesis
    }

    pub fn genesis_root(&self) -> GenesisRoot {
        self.0.ledger.genesis_root
    }

    pub fn ledger(&self) -> LedgerId {
        self.0.ledger
    }

    pub fn get_latest(&self) -> Arc<EpochState> {
        self.0.epochs.read().last().expect("epoch 0 always exists").clone()
    }

    /// The clock of the latest epoch, which also converts the times of all earlier ones.
    pub fn get_clock(&self) -> LedgerClock {
        self.get_latest().descriptor.clock.clone()
    }

    /// The clock under which the batch of `height` was ordered.
    pub fn get_clock_at(&self, height: Height) -> LedgerClock {
        self.get_epoch_at(height).descriptor.clock.clone()
    }

    pub fn get_epoch(&self, epoch: Epoch) -> Result<Arc<EpochState>, VerificationError> {
        let state = self.0.epochs.read().get(epoch.as_usize()).cloned();
        state.ok_or(VerificationError::UnknownEpoch(epoch))
    }

    pub fn get_genesis_certificate(&self) -> Verified<FinalityCertificate> {
        FinalityCertificate::genesis(&self.get_epoch_at(Height(0)).committee)
    }

    /// The epoch that orders `height`, if no later seal is missing. Height 0 is in epoch 0.
    pub fn get_epoch_at(&self, height: Height) -> Arc<EpochState> {
        let epochs = self.0.epochs.read();
        let count = epochs.partition_point(|state| state.committee.start_header().height < height);
        epochs[count.saturating_sub(1)].clone()
    }

    /// Accepts a certificate only from the committee of its epoch, and only up to that epoch's seal.
    pub fn verify_certificate(
        &self,
        certificate: FinalityCertificate,
    ) -> Result<Verified<FinalityCertificate>, VerificationError> {
        let header = &certificate.statement;
        let state = self.get_epoch(header.epoch)?;
        if let Ok(next) = self.get_epoch(header.epoch.next())
            && let last_header = next.committee.start_header()
            && header.height >= last_header.height
            && header != last_header
        {
            return Err(VerificationError::OutsideEpoch(header.epoch));
        }
        if self.is_replaced(header) {
            return Err(VerificationError::OutsideEpoch(header.epoch));
        }
        certificate.verify(&state.committee)
    }

    /// Whether a restart has certified another header of this height. The last of those may be a seal,
    /// after which the restart ends the next epoch.
    fn is_replaced(&self, header: &FinalityHeader) -> bool {
        let epochs = self.0.epochs.read();
        let later = epochs.iter().skip(header.epoch.as_usize() + 1).take(2);
        (later.filter_map(|state| state.previous_seal.as_ref()?.seal.find_binding_restart()))
            .any(|restart| !restart.keeps_header(header.height, Some(header.compute_digest())))
    }

    /// Accepts a stored request whose signature was valid in any epoch, so that it is intact.
    pub fn verify_past_request(
        &self,
        signed: SignedRequest,
    ) -> Result<SignedRequest, RequestError> {
        let mut epochs = self.0.epochs.read().clone();
        epochs.dedup_by(|later, earlier| {
            later.descriptor.rules_version == earlier.descriptor.rules_version
                && later.members.accepts_request_of(&earlier.members, &signed.request)
        });
        let results = epochs.iter().map(|state| signed.clone().verify(&state.members));
        results.reduce(Result::or).expect("epoch 0 always exists").map(Verified::into_inner)
    }

    /// The seals that lead from epoch `first` to epoch `last`, as far as they are known.
    pub fn list_seals(&self, first: Epoch, last: Epoch) -> Vec<CertifiedSeal> {
        let epochs = self.0.epochs.read();
        let states = epochs.iter().take(last.as_usize() + 1).skip(first.as_usize() + 1);
        states.filter_map(|state| state.previous_seal.clone()).collect()
    }

    pub fn list_all_seals(&self) -> Vec<CertifiedSeal> {
        self.list_seals(Epoch(0), Epoch(u32::MAX))
    }

    /// The first seal of this chain that `other` lacks or contradicts.
    pub fn find_seal_absent_from(&self, other: &Self) -> Option<CertifiedSeal> {
        let others = other.list_all_seals();
        self.list_all_seals().into_iter().find(|link| {
            others.get(link.seal.epoch.as_usize()).is_none_or(|other| !other.is_equivalent_to(link))
        })
    }

    /// Oldest first.
    pub fn list_restarts(&self) -> Vec<CertifiedSeal> {
        let epochs = self.0.epochs.read();
        let links = epochs.iter().filter_map(|state| state.previous_seal.as_ref());
        links.filter(|link| link.seal.find_restart().is_some()).cloned().collect()
    }

    /// The seals of the restarts to which signatures are bound, oldest first.
    pub fn list_binding_restarts(&self) -> Vec<CertifiedSeal> {
        let mut links = self.list_restarts();
        links.retain(|link| link.seal.find_binding_restart().is_some());
        links
    }

    /// The seals that a reader with only genesis needs for a certificate of `epoch`.
    pub fn get_chain_to(&self, epoch: Epoch) -> SealChain {
        SealChain(self.list_seals(Epoch(0), epoch))
    }

    /// The seals from that of epoch `first` on: one, and as many more as fit in a page.
    pub fn get_seal_page(&self, first: Epoch) -> Vec<CertifiedSeal> {
        let mut byte_count = 0;
        let seals = self.list_seals(first, Epoch(u32::MAX)).into_iter().take_while(|seal| {
            let is_first = byte_count == 0;
            byte_count += borsh::object_length(seal).unwrap_or(MAX_SEAL_PAGE_BYTES);
            is_first || byte_count <= MAX_SEAL_PAGE_BYTES
        });
        seals.collect()
    }

    /// Verifies and appends consecutive `seals`, of which the first ones may be known. Appends none
    /// if one is invalid.
    pub fn append_seals(&self, seals: &[CertifiedSeal]) -> Result<(), SealError> {
        self.append_with(seals, EpochState::verify_seal)
    }

    /// Like [`Self::append_seals`] without the signature checks, for seals that this machine has
    /// verified and stored.
    pub fn append_trusted_seals(&self, seals: &[CertifiedSeal]) -> Result<(), SealError> {
        self.append_with(seals, |_, _| Ok(()))
    }

    fn append_with(
        &self,
        seals: &[CertifiedSeal],
        verify_seal: fn(&EpochState, &CertifiedSeal) -> Result<(), SealError>,
    ) -> Result<(), SealError> {
        let mut states = vec![self.get_latest()];
        let latest_epoch = states[0].descriptor.epoch;
        let known_count = seals.iter().take_while(|link| link.seal.epoch < latest_epoch).count();
        let (known_seals, new_seals) = seals.split_at(known_count);
        for link in known_seals {
            let known = self.get_epoch(link.seal.epoch.next())?;
            if !known.previous_seal.as_ref().is_some_and(|known| known.is_equivalent_to(link)) {
                let sealed = self.get_epoch(link.seal.epoch)?;
                sealed.derive_next(link)?;
                sealed.verify_seal(link)?;
                return Err(SealError::Conflict(link.seal.epoch));
            }
        }
        // A descriptor follows from the seals alone, so the signatures are checked in parallel. The
        // chunks bound the work that an invalid chain costs.
        for chunk in new_seals.chunks(SEALS_PER_CHUNK) {
            let offset = states.len() - 1;
            for (index, link) in chunk.iter().enumerate() {
                states.push(Arc::new(states[offset + index].derive_next(link)?));
            }
            match chunk {
                [link] => verify_seal(&states[offset], link)?,
                _ => (states[offset..].par_iter().zip(chunk))
                    .try_for_each(|(state, link)| verify_seal(state, link))?,
            }
        }
        let mut epochs = self.0.epochs.write();
        if epochs.len() != latest_epoch.as_usize() + 1 {
            // Another thread has appended meanwhile, so more of `seals` are known.
            drop(epochs);
            return self.append_with(seals, verify_seal);
        }
        epochs.extend(states.into_iter().skip(1));
        Ok(())
    }
}

impl std::fmt::Debug for EpochHistory {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "EpochHistory({}, epoch {})",
            self.genesis_root(),
            self.get_latest().epoch()
        )
    }
}

impl EpochState {
    pub(crate) fn from_genesis(genesis: &GenesisDescriptor) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let (ledger, member_count) = (LedgerId::new(genesis), genesis.members.len());
        let descriptor = Arc::new(EpochDescriptor::from_genesis(genesis));
        let keys = Arc::new(EpochKeys::new(ledger.genesis_root, descriptor.clone(), None));
        if let Some(validator) = keys.find_invalid_voting_key() {
            return Err(GenesisError::VotingKey(validator.as_usize()));
        }
        let mut members = MemberRegistry::with_scheme(ledger, member_count, keys.clone());
        members.rules_version = genesis.rules_version;
        Ok(Self {
            committee: Committee::with_scheme(ledger, member_count as u16, keys.clone()),
            members,
            previous_seal: None,
            timeline: Timeline::default(),
            descriptor,
            keys,
        })
    }

    pub fn epoch(&self) -> Epoch {
        self.descriptor.epoch
    }

    pub fn follows_restart(&self) -> bool {
        self.previous_seal.as_ref().is_some_and(|link| link.seal.find_restart().is_some())
    }

    /// See [`SigningDomain::restart_digest`](crate::SigningDomain::restart_digest).
    pub fn get_restart_digest(&self) -> Option<Digest> {
        self.committee.domain().restart_digest
    }

    /// Checks everything but signatures.
    pub(super) fn derive_next(&self, link: &CertifiedSeal) -> Result<Self, SealError> {
        link.seal.check_form(self.epoch(), self.descriptor.members.len())?;
        link.check_header()?;
        let membership = self.derive_membership(&link.decode_kept_seals()?, |_, _| Ok(()))?;
        let mut descriptor =
            EpochDescriptor { epoch: self.epoch().next(), ..(*membership.descriptor).clone() };
        for change in &link.seal.changes {
            descriptor = descriptor.apply_proposal(&change.proposal, link.header().timestamp_ms)?;
        }
        let descriptor = Arc::new(descriptor);
        let genesis_root = self.committee.genesis_root();
        let keys =
            Arc::new(EpochKeys::new(genesis_root, descriptor.clone(), Some(&membership.keys)));
        let validators = descriptor.iterate_validators().map(|(validator, _)| validator);
        // A restart can end an epoch that has no height.
        let certificate = match link.header() == self.committee.start_header() {
            true => FinalityCertificate::genesis(&self.committee),
            false => Verified(link.certificate.clone()),
        };
        let committee =
            self.committee.create_successor(certificate, &link.seal, validators, keys.clone());
        let mut members =
            self.members.create_successor(link.header(), descriptor.members.len(), keys.clone());
        members.apply_seal(link, &self.descriptor, &descriptor);
        let timeline = link.seal.find_unchanged_height().map_or(self.timeline, |height| {
            let proposals = Vec::from_iter(link.seal.changes.iter().map(|change| &change.proposal));
            self.timeline.append_restart(
                Digest::compute("timeline restart", &(self.epoch(), proposals)),
                height,
            )
        });
        let binds_timeline = members.get_rules().is_ok_and(|rules| rules.binds_timeline)
            || members.has_retired_accounts();
        if timeline != self.timeline && binds_timeline {
            members.timeline_id = Some(timeline.compute_id());
        }
        Ok(Self {
            descriptor,
            committee,
            members,
            previous_seal: Some(link.clone()),
            timeline,
            keys,
        })
    }

    /// Because this checks the approvals too, retired voting keys alone cannot invent a committee.
    pub(super) fn verify_seal(&self, link: &CertifiedSeal) -> Result<(), SealError> {
        link.certificate.clone().verify(&self.committee)?;
        let descriptor = self.verify_membership(&link.decode_kept_seals()?)?.descriptor;
        let mut changes = link.seal.changes.iter();
        let genesis_root = self.committee.genesis_root();
        Ok(changes.try_for_each(|change| descriptor.verify_change(change, genesis_root))?)
    }
}
