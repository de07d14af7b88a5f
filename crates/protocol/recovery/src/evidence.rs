//! What one member knows of the halted ledger. The caller has verified every signature in it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    Digest, Epoch, EpochHistory, FinalityCertificate, FinalityHeader, Height, MemberIndex,
    VotingEvidence,
};

use crate::KeptHistory;

pub struct Evidence {
    pub disk: DiskEvidence,
    /// The epoch chains on the member's other media, and that of the running peers.
    pub chains: Vec<KnownChain>,
    pub headers: Vec<KnownHeader>,
    /// By the digest of each restart in [`Restart::list_restarts`](crate::Restart::list_restarts): the
    /// greatest height in `archive_dir` that it omits.
    pub omitted_archive_heights: BTreeMap<Digest, Height>,
    /// Oldest first.
    pub approved_restarts: Vec<ApprovedRestart>,
}

/// What the member accepts that a restart loses.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    /// The last height that may be lost.
    pub discard_through: Option<Height>,
    /// The members whose changes may be undone, if no restart from this history can keep them.
    pub undone_members: Vec<MemberIndex>,
}

/// The contents of the stopped validator's `data_dir`.
pub struct DiskEvidence {
    pub epochs: EpochHistory,
    /// The certificate of the highest height from which the validator could propose a restart.
    pub last_certificate: FinalityCertificate,
    /// The greatest height of any file, whether or not it is usable.
    pub highest_height: Height,
    pub voting: VotingEvidence,
    /// Whether the voting log is this validator's own, and shows all of its votes.
    pub has_complete_record: bool,
    /// The headers that the member's earlier approvals have signed.
    pub signed_headers: Vec<FinalityHeader>,
    /// The digests of the last approvals that were made, or begun, with this directory.
    pub approval_digests: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Source {
    #[display("data_dir")]
    DataDirectory,
    #[display("archive_dir")]
    Archives,
    #[display("this profile")]
    Profile,
    #[display("a running peer")]
    Peer,
    #[display("{}", _0.display())]
    File(PathBuf),
}

#[derive(Clone, Debug)]
pub struct KnownChain {
    pub source: Source,
    pub epochs: EpochHistory,
}

/// A finalized height that `source` has verified.
pub struct KnownHeader {
    pub source: Source,
    pub height: Height,
    pub digest: Option<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovedRestart {
    /// The signing digest of the restart's proposal.
    pub digest: Digest,
    /// The epoch that the restart begins.
    pub epoch: Epoch,
    /// The last height that it keeps.
    pub height: Height,
    /// `None` if the member has only installed the restart.
    pub approval: Option<ApprovalTerms>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovalTerms {
    /// The epoch after all that the member knew. If the others reach it, they have abandoned the restart.
    pub min_voting_epoch: Epoch,
    /// The last height whose loss the member has accepted.
    pub discard_through: Option<Height>,
}

impl Evidence {
    /// `chains`, and the chain in `data_dir`.
    pub fn list_chains(&self) -> Vec<KnownChain> {
        let stored = KnownChain { source: Source::DataDirectory, epochs: self.disk.epochs.clone() };
        std::iter::once(stored).chain(self.chains.iter().cloned()).collect()
    }
}

impl DiskEvidence {
    /// Whether this validator would object if `history` omitted a height that it has voted for.
    pub(crate) fn has_intact_record(&self, history: &KeptHistory) -> bool {
        let epoch = history.finalized_epochs.get_latest().epoch();
        self.has_complete_record
            && self.voting.has_ordered_batches(epoch, &history.base, history.branch.as_ref())
    }

    /// The last finalized height of a stored restart that a restart after `history` supersedes.
    pub(crate) fn find_superseded_base(&self, history: &KeptHistory) -> Option<Height> {
        let epoch = self.epochs.find_seal_absent_from(&history.kept_epochs)?.seal.epoch;
        let seals = self.epochs.list_seals(epoch, Epoch(u32::MAX));
        seals.iter().find_map(|link| link.seal.find_unchanged_height())
    }
}
