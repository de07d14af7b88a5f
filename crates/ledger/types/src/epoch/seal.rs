//! The last height of an epoch.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_ACCOUNTS, MAX_MEMBERS};
use crate::{
    AccountRange, Action, ApprovedChange, Authority, Batch, ChangeError, ChangeProposal, Digest,
    Epoch, FinalityCertificate, FinalityHeader, FinalizedBatch, Height, QuotaChange, SealError,
    ValidatorIndex, read_vector,
};

/// The contents of a batch that has no requests and no child.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// The epoch that ends.
    pub epoch: Epoch,
    /// The leader that ordered the seal, from which the next epoch's leader order starts. A restart
    /// names validator 0.
    pub leader: ValidatorIndex,
    /// In strictly increasing order of authorities.
    #[borsh(deserialize_with = "deserialize_changes")]
    pub changes: Vec<ApprovedChange>,
}

/// One link of the epoch chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSeal {
    /// Of the epoch's last height: the batch that holds `seal`, or the header that a restart names.
    pub certificate: FinalityCertificate,
    pub seal: Arc<Seal>,
}

/// The seals from genesis on, as the last field of a file. An empty chain takes no bytes, so a file of
/// epoch 0 is the same as before there were epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SealChain(pub Vec<CertifiedSeal>);

impl BorshSerialize for SealChain {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.iter().try_for_each(|seal| seal.serialize(writer))
    }
}

impl SealChain {
    pub fn decode_all(mut bytes: &[u8]) -> io::Result<Self> {
        let seals = std::iter::from_fn(|| {
            (!bytes.is_empty()).then(|| CertifiedSeal::deserialize(&mut bytes))
        });
        seals.collect::<Result<_, _>>().map(Self)
    }

    /// Reads the chain that leads to `epoch`.
    pub fn read_to(reader: &mut impl io::Read, epoch: Epoch) -> io::Result<Self> {
        (0..epoch.0)
            .map(|_| CertifiedSeal::deserialize_reader(reader))
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

impl Seal {
    pub fn iterate_actions(&self) -> impl Iterator<Item = &Action> {
        self.changes.iter().flat_map(|change| &change.proposal.actions)
    }

    /// Whether the next epoch has the same circuit, rules version and settings.
    pub fn keeps_rules(&self) -> bool {
        self.iterate_actions().all(|action| match action {
            Action::SetTransferKey { .. }
            | Action::RevokeTransferKey { .. }
            | Action::SetValidatorKey { .. }
            | Action::SetAdminKey { .. }
            | Action::CancelAdminKey { .. }
            | Action::AddMember(_)
            | Action::RemoveMember { .. }
            | Action::SetFrozen { .. }
            | Action::UseSequence { .. }
            | Action::EndGrant { .. }
            | Action::SetQuota(_) => true,
            Action::SetSetting { .. }
            | Action::SetArchivist { .. }
            | Action::SetRulesVersion { .. }
            | Action::SwitchCircuit
            | Action::BindSignatures { .. }
            | Action::CertifyHeights { .. }
            | Action::KeepMembership { .. }
            | Action::DiscardHeights { .. }
            | Action::WaiveQuotas { .. }
            | Action::Restart { .. } => false,
        })
    }

    /// What the proof of the seal's batch applies to the state, in order.
    pub fn list_quota_changes(&self) -> Vec<QuotaChange> {
        let changes = self.iterate_quorum_actions().filter_map(|action| match action {
            Action::SetQuota(change) => Some(*change),
            _ => None,
        });
        changes.collect()
    }

    pub fn count_new_members(&self) -> usize {
        self.iterate_quorum_actions()
            .filter(|action| matches!(action, Action::AddMember(_)))
            .count()
    }

    /// The validators that get a new key.
    pub fn iterate_rekeyed(&self) -> impl Iterator<Item = ValidatorIndex> {
        let changes = self.changes.iter();
        changes.flat_map(|change| change.proposal.iterate_rekeyed())
    }

    /// The height and digest of the header at which a restart ends the epoch.
    pub fn find_restart(&self) -> Option<(Height, Digest)> {
        self.changes.iter().find_map(|change| change.proposal.find_restart())
    }

    /// See [`ChangeProposal::find_unchanged_height`].
    pub fn find_unchanged_height(&self) -> Option<Height> {
        self.changes.iter().find_map(|change| change.proposal.find_unchanged_height())
    }

    /// The proposal of a restart to which later signatures are bound.
    pub fn find_binding_restart(&self) -> Option<&ChangeProposal> {
        let mut proposals = self.changes.iter().map(|change| &change.proposal);
        proposals.find(|proposal| proposal.is_binding_restart())
    }

    /// A seal that passes is provable. `member_count` is that of the epoch that ends.
    pub(crate) fn check_form(&self, epoch: Epoch, member_count: usize) -> Result<(), SealError> {
        let authorities = self.changes.iter().map(|change| change.proposal.authority);
        if self.epoch != epoch {
            return Err(SealError::Epoch { actual: self.epoch, expected: epoch });
        } else if self.changes.is_empty() || !authorities.is_sorted_by(|left, right| left < right) {
            return Err(SealError::Form);
        }
        let member_count = member_count + self.count_new_members();
        if member_count > MAX_MEMBERS {
            return Err(ChangeError::MemberCount.into());
        }
        Ok(self.list_quota_changes().iter().try_for_each(|change| change.check(member_count))?)
    }

    fn iterate_quorum_actions(&self) -> impl Iterator<Item = &Action> {
        let proposals = self.changes.iter().map(|change| &change.proposal);
        proposals
            .filter(|proposal| proposal.authority == Authority::Quorum)
            .flat_map(|proposal| &proposal.actions)
    }
}

impl ChangeProposal {
    /// The validators that get a new key.
    pub fn iterate_rekeyed(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.actions.iter().filter_map(|action| match *action {
            Action::SetValidatorKey { member, .. } => Some(member.into()),
            _ => None,
        })
    }

    /// The digests of the headers that the approvals of a restart certify, lowest first.
    pub fn list_certified_headers(&self) -> &[Digest] {
        let digests = self.actions.iter().find_map(|action| match action {
            Action::CertifyHeights { header_digests } => Some(&header_digests[..]),
            _ => None,
        });
        digests.unwrap_or_default()
    }

    /// The height above which a restart may have discarded or replaced saved heights.
    pub fn find_unchanged_height(&self) -> Option<Height> {
        let (Height(height), _) = self.find_restart()?;
        Some(Height(height.saturating_sub(self.list_certified_headers().len() as u64)))
    }

    /// Whether a header that was saved at `height` before this change is known to remain.
    pub fn keeps_header(&self, height: Height, header_digest: Option<Digest>) -> bool {
        self.find_unchanged_height().is_none_or(|unchanged| height <= unchanged)
            || header_digest.is_some_and(|digest| self.list_certified_headers().contains(&digest))
    }

    /// `None` unless this is a restart that may discard saved heights.
    pub fn find_retired_accounts(&self) -> Option<AccountRange> {
        self.actions.iter().find_map(|action| match *action {
            Action::DiscardHeights { retired_accounts } => Some(retired_accounts),
            _ => None,
        })
    }

    /// See [`Action::WaiveQuotas`].
    pub fn find_waived_quotas(&self) -> Option<&[u32]> {
        self.actions.iter().find_map(|action| match action {
            Action::WaiveQuotas { quotas } => Some(&quotas[..]),
            _ => None,
        })
    }

    /// When a restart was proposed.
    pub fn find_restart_time_ms(&self) -> Option<u64> {
        self.actions.iter().find_map(|action| match *action {
            Action::BindSignatures { proposed_at_ms } => Some(proposed_at_ms),
            _ => None,
        })
    }

    /// Such a restart may also replace validator keys, without which no later seal could be finalized,
    /// stop transfer keys that a discarded seal has retired, and activate later rules.
    pub fn is_binding_restart(&self) -> bool {
        let [Action::Restart { .. }, Action::BindSignatures { .. }, others @ ..] =
            &self.actions[..]
        else {
            return false;
        };
        others.iter().all(|action| {
            matches!(
                action,
                Action::CertifyHeights { .. }
                    | Action::KeepMembership { .. }
                    | Action::DiscardHeights { .. }
                    | Action::WaiveQuotas { .. }
                    | Action::SetRulesVersion { .. }
                    | Action::RevokeTransferKey { .. }
                    | Action::SetFrozen { is_frozen: true, .. }
                    | Action::SetValidatorKey { .. }
                    | Action::UseSequence { .. }
            )
        })
    }

    pub fn find_restart(&self) -> Option<(Height, Digest)> {
        self.actions.iter().find_map(|action| match *action {
            Action::Restart { height, header_digest, .. } => Some((height, header_digest)),
            _ => None,
        })
    }
}

impl QuotaChange {
    pub(crate) fn check(&self, member_count: usize) -> Result<(), ChangeError> {
        if self.member.as_usize() >= member_count {
            Err(ChangeError::UnknownMember(self.member))
        } else if self.quota > MAX_ACCOUNTS {
            Err(ChangeError::Quota(self.quota))
        } else {
            Ok(())
        }
    }
}

impl CertifiedSeal {
    pub fn header(&self) -> &FinalityHeader {
        &self.certificate.statement
    }

    /// Checks that the header and the seal belong together.
    pub(super) fn check_header(&self) -> Result<(), SealError> {
        let header = self.header();
        let is_matching = match self.seal.find_restart() {
            // No header covers a restart's seal, so nobody may add a change or choose the leader.
            Some(restart) => {
                restart == (header.height, header.compute_digest())
                    && (self.seal.changes.len(), self.seal.leader) == (1, ValidatorIndex(0))
            }
            None => {
                let batch = Batch::from_seal(self.seal.clone());
                header.is_seal && header.batch_digest == batch.compute_digest()
            }
        };
        is_matching.then_some(()).ok_or(SealError::Header(header.height))
    }

    /// Whether both lead to the same epoch. Their signers may differ.
    pub fn is_equivalent_to(&self, other: &Self) -> bool {
        let [own, others] =
            [self, other].map(|link| link.seal.changes.iter().map(|change| &change.proposal));
        self.header() == other.header() && own.eq(others)
    }
}

impl FinalizedBatch {
    pub fn get_certified_seal(&self) -> Option<CertifiedSeal> {
        let seal = self.batch.seal.clone()?;
        Some(CertifiedSeal { certificate: self.certificate.clone(), seal })
    }
}

fn deserialize_changes(reader: &mut impl io::Read) -> io::Result<Vec<ApprovedChange>> {
    read_vector(reader, "change count", MAX_MEMBERS + 1)
}
