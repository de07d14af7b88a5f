//! A ledger with real keys and certificates, and what each member's media hold of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use silverbrook_types::*;

pub const NOW_MS: u64 = 1 << 40;

/// A part of a member's record that one kind of change sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    TransferKey,
    AdminKey,
    AdminKeyNotice,
    ValidatorKey,
    IsFrozen,
}

#[derive(Clone, Copy)]
struct FieldChange {
    /// Unique among all branches.
    id: u64,
    member: MemberIndex,
    field: Field,
}

/// The ledger at one height.
#[derive(Clone)]
pub struct Snapshot {
    pub epochs: EpochHistory,
    pub certificate: FinalityCertificate,
    /// The ground truth: each transfer key that a rotation or a revocation up to this height has retired.
    pub retired_keys: Vec<(MemberIndex, Ed25519PublicKey)>,
    /// The ground truth: the changes that have led to the members' records, oldest first.
    changes: Vec<FieldChange>,
    /// The number of restarts before this snapshot was made, on any branch.
    pub restart_count: usize,
}

#[derive(Clone)]
pub struct Media {
    pub disk: Snapshot,
    /// The header of the last finality vote, if the voting record is intact.
    pub voted_header: Option<FinalityHeader>,
    pub backup: Snapshot,
    pub archive: Option<Snapshot>,
    pub profile: Option<Snapshot>,
    /// The ledger after each of the member's own key changes, on any branch.
    pub key_records: Vec<Snapshot>,
}

pub struct Ledger {
    pub rng: StdRng,
    pub tip: Snapshot,
    /// By member.
    pub media: Vec<Media>,
    /// The heights of the seals that have admitted a member.
    pub admission_heights: Vec<Height>,
    /// The ledger at the start of each epoch, on any branch.
    pub epoch_starts: Vec<Snapshot>,
    /// Backups of the branches that a restart has replaced.
    pub replaced_backups: Vec<Snapshot>,
    /// The secret of every key that has been generated, by public key.
    seeds: BTreeMap<Ed25519PublicKey, [u8; 32]>,
}

impl Field {
    const ALL: [Self; 5] = [
        Self::TransferKey,
        Self::AdminKey,
        Self::AdminKeyNotice,
        Self::ValidatorKey,
        Self::IsFrozen,
    ];

    pub fn is_equal(self, left: &MemberRecord, right: &MemberRecord) -> bool {
        match self {
            Self::TransferKey => left.transfer_key == right.transfer_key,
            Self::AdminKey => left.admin_key == right.admin_key,
            Self::AdminKeyNotice => left.admin_key_notice == right.admin_key_notice,
            Self::ValidatorKey => left.validator_key == right.validator_key,
            Self::IsFrozen => left.is_frozen == right.is_frozen,
        }
    }

    /// Whether the value in `record` authorizes nobody.
    pub fn is_disabled(self, record: &MemberRecord) -> bool {
        match self {
            Self::TransferKey => record.transfer_key.is_none(),
            Self::AdminKey | Self::AdminKeyNotice => false,
            Self::ValidatorKey => record.validator_key.is_none(),
            Self::IsFrozen => record.is_frozen,
        }
    }
}

impl Snapshot {
    pub fn get_record(&self, member: MemberIndex) -> Option<MemberRecord> {
        self.epochs.get_latest().descriptor.get_member(member).ok().cloned()
    }

    /// Whether `later` has every height of this snapshot.
    pub fn precedes(&self, later: &Self) -> bool {
        let next = later.epochs.get_epoch(self.epochs.get_latest().epoch().next());
        let end = next.map_or(later.get_height(), |next| next.committee.start_header().height);
        self.epochs.find_seal_absent_from(&later.epochs).is_none() && self.get_height() <= end
    }

    pub fn get_height(&self) -> Height {
        self.certificate.statement.height
    }

    /// This snapshot after `link`, which is verified.
    pub fn append_seal(&self, link: CertifiedSeal) -> Self {
        let epochs = self.epochs.copy_through(self.epochs.get_latest().epoch());
        epochs.append_seals(std::slice::from_ref(&link)).unwrap();
        Self { epochs, certificate: link.certificate, ..self.clone() }
    }
}

impl Media {
    fn new(snapshot: &Snapshot) -> Self {
        Self {
            disk: snapshot.clone(),
            voted_header: Some(snapshot.certificate.statement),
            backup: snapshot.clone(),
            archive: None,
            profile: None,
            key_records: Vec::new(),
        }
    }
}

impl Ledger {
    pub fn new(mut rng: StdRng, member_count: usize) -> Self {
        let mut seeds = BTreeMap::new();
        let (members, admin_keys) = (0..member_count)
            .map(|index| {
                let [validator, transfer, admin] =
                    [(); 3].map(|()| generate_seed(&mut rng, &mut seeds));
                let (keys, key) =
                    (ValidatorKeys::from_seed(&validator), TransferKey::from_seed(&transfer));
                let admin_key = AdminKey::from_seed(&admin).get_public_key();
                (Member::new(format!("m{index}"), 0, &keys, &key), Some(admin_key))
            })
            .unzip();
        let genesis = GenesisDescriptor { admin_keys, ..GenesisDescriptor::from_members(members) };
        let epochs = EpochHistory::new(genesis).unwrap();
        let certificate = epochs.get_genesis_certificate().into_inner();
        let (retired_keys, changes) = Default::default();
        let tip = Snapshot { epochs, certificate, retired_keys, changes, restart_count: 0 };
        let media = vec![Media::new(&tip); member_count];
        let (admission_heights, epoch_starts, replaced_backups) = Default::default();
        Self { rng, tip, media, admission_heights, epoch_starts, replaced_backups, seeds }
    }

    /// A member of a replaced branch may have nothing but the backup from which the restart is proposed.
    pub fn add_members_of(&mut self, backup: &Snapshot) {
        let member_count = backup.epochs.get_latest().descriptor.members.len();
        self.media.resize(member_count.max(self.media.len()), Media::new(backup));
    }

    pub fn get_key(&self, public_key: Ed25519PublicKey) -> TransferKey {
        TransferKey::from_seed(&self.seeds[&public_key])
    }

    pub fn sign_approval(
        &self,
        descriptor: &EpochDescriptor,
        member: MemberIndex,
        proposal: &ChangeProposal,
    ) -> Approval {
        let key = self.get_key(descriptor.get_member(member).unwrap().admin_key.unwrap());
        let digest = proposal.get_signing_digest(self.tip.epochs.genesis_root());
        Approval { member, signature: ApprovalSignature::Admin(key.sign_digest(digest)) }
    }

    /// If `known` is from after the last restart: the fields that in `restarted` have neither the value of
    /// their last change in `known`, nor one that has followed it on any branch, nor a disabled one.
    pub fn list_undone_changes(
        &self,
        known: &Snapshot,
        restarted: &Snapshot,
    ) -> Vec<(MemberIndex, Field)> {
        let is_undone = |&FieldChange { id, member, field }: &FieldChange| {
            let name = known.get_record(member).unwrap().name;
            let record = restarted.get_record(member).filter(|record| record.name == name);
            let Some(record) = record.filter(|record| !field.is_disabled(record)) else {
                return false;
            };
            !self.epoch_starts.iter().any(|start| {
                start.changes.iter().any(|change| change.id == id)
                    && field.is_equal(&start.get_record(member).unwrap(), &record)
            })
        };
        let changes =
            known.changes.iter().filter(|_| known.restart_count == self.tip.restart_count);
        changes.copied().filter(is_undone).map(|change| (change.member, change.field)).collect()
    }

    /// Saves one height, which may be a seal. Some members then copy it to their other media.
    pub fn add_height(&mut self) {
        let latest = self.tip.epochs.get_latest();
        let change = self.draw_change(&latest.descriptor);
        let batch = change.clone().map(|change| {
            Batch::from_seal(Seal {
                epoch: latest.epoch(),
                leader: ValidatorIndex(0),
                changes: vec![change],
            })
        });
        let parent = self.tip.certificate.statement;
        let statement = FinalityHeader {
            height: parent.height.next(),
            epoch: latest.epoch(),
            parent: parent.compute_digest(),
            is_seal: batch.is_some(),
            batch_digest: batch.as_ref().map_or(Digest(self.rng.random()), Batch::compute_digest),
            timestamp_ms: NOW_MS,
            ..parent
        };
        let mut signers: Vec<_> = latest.descriptor.iterate_validators().collect();
        signers.shuffle(&mut self.rng);
        signers.truncate(latest.committee.quorum());
        let digest = statement.get_signing_digest(latest.committee.domain());
        let votes = Vec::from_iter(signers.iter().map(|(_, key)| {
            ValidatorKeys::from_seed(&self.seeds[&key.identity_key]).sign_vote(digest)
        }));
        let certificate = Certificate {
            statement,
            signers: signers.iter().map(|&(signer, _)| signer).collect(),
            signature: latest.committee.scheme().aggregate_votes(&votes).unwrap(),
        };
        let previous = self.tip.clone();
        match batch.and_then(|batch| batch.seal) {
            Some(seal) => self.append_seal(CertifiedSeal { certificate, seal }),
            None => self.tip.certificate = certificate,
        }
        for (signer, _) in signers {
            let media = &mut self.media[signer.as_usize()];
            media.voted_header = Some(statement);
            media.disk = if self.rng.random_bool(0.8) { &self.tip } else { &previous }.clone();
        }
        for media in &mut self.media {
            match self.rng.random_range(0..12) {
                0 => media.backup = media.disk.clone(),
                1 => media.archive = Some(media.disk.clone()),
                2 => media.profile = Some(self.tip.clone()),
                _ => {}
            }
        }
        if let Some(Authority::Member(member)) = change.map(|change| change.proposal.authority) {
            self.media[member.as_usize()].key_records.push(self.tip.clone());
        }
    }

    /// Every validator installs `restart`, which ends the chain of `base`. The key records remain.
    pub fn resume_after(&mut self, base: &Snapshot, restart: ApprovedChange) {
        let last_kept_seal = restart.proposal.decode_kept_seals().unwrap().pop();
        let is_last_kept = |start: &&Snapshot| {
            let seals = start.epochs.get_latest().previous_seal.clone().zip(last_kept_seal.clone());
            seals.is_some_and(|(own, kept)| own.is_equivalent_to(&kept))
        };
        let mut kept = self.epoch_starts.iter().find(is_last_kept).unwrap_or(base).clone();
        let member_count = base.epochs.get_latest().descriptor.members.len();
        kept.changes.retain(|change| change.member.as_usize() < member_count);
        let restart_count = self.tip.restart_count + 1;
        self.tip = Snapshot { restart_count, ..create_restarted_snapshot(base, restart) };
        self.record_changes(&kept);
        self.media.resize(member_count, Media::new(&self.tip));
        let seals = base.epochs.list_all_seals().into_iter();
        let admissions = seals.filter(|link| link.seal.count_new_members() > 0);
        self.admission_heights = admissions.map(|link| link.header().height).collect();
        for media in &mut self.media {
            let backup = match media.backup.precedes(base) {
                true => media.backup.clone(),
                false => {
                    self.replaced_backups.push(media.backup.clone());
                    base.clone()
                }
            };
            *media =
                Media { backup, key_records: media.key_records.clone(), ..Media::new(&self.tip) };
        }
    }

    fn append_seal(&mut self, link: CertifiedSeal) {
        let before = self.tip.epochs.get_latest();
        for action in link.seal.iterate_actions() {
            if let Action::SetTransferKey { member, .. } | Action::RevokeTransferKey { member } =
                *action
            {
                let key = before.descriptor.get_member(member).unwrap().transfer_key;
                self.tip.retired_keys.extend(key.map(|key| (member, key)));
            }
        }
        let is_admission = link.seal.count_new_members() > 0;
        let previous = self.tip.clone();
        self.tip = previous.append_seal(link);
        self.record_changes(&previous);
        if is_admission {
            self.admission_heights.push(self.tip.get_height());
            self.media.push(Media::new(&self.tip));
        }
    }

    /// The members' records of the tip, which starts an epoch, follow from those of `previous`.
    fn record_changes(&mut self, previous: &Snapshot) {
        self.tip.changes = previous.changes.clone();
        for (member, record) in self.tip.epochs.get_latest().descriptor.iterate_members() {
            let Some(earlier) = previous.get_record(member) else { continue };
            for field in Field::ALL.into_iter().filter(|field| !field.is_equal(&earlier, record)) {
                self.tip.changes.push(FieldChange { id: self.rng.random(), member, field });
            }
        }
        self.epoch_starts.push(self.tip.clone());
    }

    /// Returns `None` for a height of transfers.
    fn draw_change(&mut self, descriptor: &EpochDescriptor) -> Option<ApprovedChange> {
        let member = MemberIndex(self.rng.random_range(0..descriptor.members.len() as u16));
        let kind = self.rng.random_range(0..17);
        let record = descriptor.get_member(member).unwrap();
        let (name, authority) = match kind {
            0 => (format!("m{:x}", self.rng.random::<u64>()), Authority::Quorum),
            1..=6 => (record.name.clone(), Authority::Member(member)),
            _ => (record.name.clone(), Authority::Quorum),
        };
        let genesis_root = self.tip.epochs.genesis_root();
        let purpose = KeyPurpose { genesis_root, member_name: &name, authority };
        let mut create_seed = || generate_seed(&mut self.rng, &mut self.seeds);
        let create_key = |seed| NewKey::new(&TransferKey::from_seed(&seed), purpose);
        let create_validator_key =
            |seed| NewValidatorKey::new(&ValidatorKeys::from_seed(&seed), purpose);
        let action = match kind {
            0 => Action::AddMember(Box::new(NewMember {
                admin_key: create_key(create_seed()),
                transfer_key: create_key(create_seed()),
                validator_key: create_validator_key(create_seed()),
                name: name.clone(),
            })),
            1 | 2 => Action::SetTransferKey { member, key: create_key(create_seed()) },
            3 | 4 => Action::RevokeTransferKey { member },
            7 if record.admin_key_notice.is_some() => Action::CancelAdminKey { member },
            8 | 9 => Action::SetFrozen { member, is_frozen: !record.is_frozen },
            10 => Action::RemoveMember { member },
            5 | 7 => Action::SetAdminKey { member, key: create_key(create_seed()) },
            6 => Action::SetValidatorKey {
                member,
                key: Box::new(create_validator_key(create_seed())),
            },
            _ => return None,
        };
        let sequence = descriptor.get_sequence(authority).unwrap();
        let proposal =
            ChangeProposal { authority, sequence, expiry_ms: NOW_MS, actions: vec![action] };
        descriptor.apply_proposal(&proposal, NOW_MS).ok()?;
        self.tip.epochs.check_new_proposal(&proposal).ok()?;
        let approvers = match authority {
            Authority::Member(member) => vec![member],
            Authority::Quorum => list_approvers(descriptor),
        };
        let approvals = approvers
            .into_iter()
            .map(|approver| self.sign_approval(descriptor, approver, &proposal));
        Some(ApprovedChange { approvals: approvals.collect(), proposal })
    }
}

pub fn list_approvers(descriptor: &EpochDescriptor) -> Vec<MemberIndex> {
    descriptor.iterate_validators().map(|(validator, _)| validator.into()).collect()
}

/// Verifies `restart` as any reader of the chain does.
pub fn create_restarted_snapshot(base: &Snapshot, restart: ApprovedChange) -> Snapshot {
    let epoch = base.epochs.get_latest().epoch();
    let seal = Arc::new(Seal { epoch, changes: vec![restart], ..Seal::default() });
    base.append_seal(CertifiedSeal { certificate: base.certificate.clone(), seal })
}

/// The result serves as a key of any role.
fn generate_seed(rng: &mut StdRng, seeds: &mut BTreeMap<Ed25519PublicKey, [u8; 32]>) -> [u8; 32] {
    let seed = rng.random();
    seeds.insert(TransferKey::from_seed(&seed).get_public_key(), seed);
    seeds.insert(ValidatorKeys::from_seed(&seed).get_identity_key(), seed);
    seed
}
