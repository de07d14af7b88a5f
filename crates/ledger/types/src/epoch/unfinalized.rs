//! Which unfinalized batches a restart has to keep (rules D2 and D3 of `crates/protocol/recovery/README.md`).
//!
//! Every function takes the `epoch` that the restart finds unfinished, and `base`, the last batch that
//! has a finality certificate.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchId, BatchRef, BlockStatement, ChainBatch, Epoch, FinalityHeader, Height,
    QuorumCertificate, Round,
};

/// What one voting log shows of the heights above its validator's history.
#[derive(Clone, Debug, Default)]
pub struct VotingEvidence {
    pub certificates: Vec<(Epoch, QuorumCertificate)>,
    pub batches: Vec<Arc<ChainBatch>>,
    pub signed_headers: Vec<FinalityHeader>,
}

/// The batches after `base` that a certified block, or its parent, orders.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OrderedBranch {
    pub certificate: QuorumCertificate,
    /// Lowest first.
    pub batches: Vec<Arc<ChainBatch>>,
}

impl OrderedBranch {
    /// The round of the block that orders exactly these batches, or `None` if the certificate shows
    /// no such block.
    pub fn find_round(&self, base: BatchRef) -> Option<Round> {
        let tip = self.batches.iter().try_fold(base, |parent, batch| {
            let is_child = (batch.parent, batch.height) == (parent.id, parent.height.next());
            (is_child && batch.version_1_block().is_none()).then(|| batch.get_ref())
        })?;
        let mut blocks = list_blocks(&self.certificate.statement).into_iter();
        blocks.find(|&(_, id)| id == tip.id).map(|(round, _)| round)
    }

    fn contains_batch(&self, id: BatchId) -> bool {
        self.batches.iter().any(|batch| batch.id == id)
    }
}

impl VotingEvidence {
    /// The branch of the highest certified block whose batches are all stored.
    pub fn find_branch(&self, epoch: Epoch, base: BatchRef) -> Option<OrderedBranch> {
        let branches = self.iterate_certificates(epoch).flat_map(|certificate| {
            list_blocks(&certificate.statement).map(|(_, tip)| OrderedBranch {
                certificate: certificate.clone(),
                batches: self.list_ancestors(tip, base.height),
            })
        });
        let ranked = branches.filter_map(|branch| Some((branch.find_round(base)?, branch)));
        ranked.max_by_key(|&(round, _)| round).map(|(_, branch)| branch)
    }

    /// The greatest height that may be saved, and that a restart with the `proposed` branch omits.
    pub fn find_omitted_height(
        &self,
        epoch: Epoch,
        base: BatchRef,
        proposed: Option<&OrderedBranch>,
    ) -> Option<Height> {
        let mut known = self.clone();
        known.batches.extend(proposed.into_iter().flat_map(|branch| branch.batches.clone()));
        let is_kept = |id| proposed.is_some_and(|branch| branch.contains_batch(id));
        let proposed_round = proposed.and_then(|branch| branch.find_round(base));
        let own = known.find_branch(epoch, base);
        let own_round = own.as_ref().and_then(|branch| branch.find_round(base));
        let own_tip = own.as_ref().and_then(|branch| branch.batches.last());
        let ordered = own_tip.filter(|tip| own_round > proposed_round && !is_kept(tip.id));
        // The highest certified block orders every saved batch, so it settles the earlier votes.
        let high_round = self.iterate_certificates(epoch).map(|found| found.statement.round).max();
        let signed = known.iterate_signed_above(epoch, base).filter(|header| {
            let is_settled = header.epoch == epoch
                && own_round.max(proposed_round) >= high_round.max(Some(header.round));
            !is_settled && !is_kept(header.batch_id)
        });
        signed.map(|header| header.height).chain(ordered.map(|tip| tip.height)).max()
    }

    /// The greatest height that this validator has signed, and that a restart after `base` omits.
    pub fn find_omitted_vote(&self, epoch: Epoch, base: BatchRef) -> Option<Height> {
        let signed = self.iterate_signed_above(epoch, base).map(|header| header.height).max();
        signed.min(self.find_omitted_height(epoch, base, None))
    }

    /// Whether the batches that the certificates order are all known. Otherwise a finalized batch may
    /// have left this log for a history that is lost, and [`Self::find_omitted_height`] misses it.
    pub fn has_ordered_batches(
        &self,
        epoch: Epoch,
        base: &FinalityHeader,
        proposed: Option<&OrderedBranch>,
    ) -> bool {
        let own = self.find_branch(epoch, base.get_batch_ref());
        let rounds =
            own.iter().chain(proposed).map(|branch| branch.find_round(base.get_batch_ref()));
        let known_round = rounds.fold((base.epoch == epoch).then_some(base.round), Option::max);
        (self.certificates.iter()).all(|(own_epoch, found)| {
            (*own_epoch, Some(found.statement.round)) <= (epoch, known_round)
        })
    }

    fn iterate_certificates(&self, epoch: Epoch) -> impl Iterator<Item = &QuorumCertificate> {
        self.certificates.iter().filter(move |entry| entry.0 == epoch).map(|entry| &entry.1)
    }

    /// Leaves out the headers of a branch that has lost the height of `base`.
    fn iterate_signed_above(
        &self,
        epoch: Epoch,
        base: BatchRef,
    ) -> impl Iterator<Item = &FinalityHeader> {
        self.signed_headers.iter().filter(move |header| {
            let ancestors = self.list_ancestors(header.batch_id, base.height);
            let has_lost = (ancestors.first())
                .is_some_and(|first| first.height == base.height.next() && first.parent != base.id);
            header.epoch >= epoch && header.height > base.height && !has_lost
        })
    }

    /// `tip` and its ancestors above `height`, as far as they are stored, lowest first.
    fn list_ancestors(&self, tip: BatchId, height: Height) -> Vec<Arc<ChainBatch>> {
        let find_batch =
            |id| self.batches.iter().find(|batch| batch.id == id && batch.height > height).cloned();
        let mut batches: Vec<_> =
            std::iter::successors(find_batch(tip), |batch| find_batch(batch.parent)).collect();
        batches.reverse();
        batches
    }
}

/// The round and the tip of a certified block and of its parent. A pipelined block's parent may lack
/// a certificate, but it too orders every batch that was saved up to its round.
fn list_blocks(statement: &BlockStatement) -> [(Round, BatchId); 2] {
    let parent_round = Round(statement.parent_round.0 - u64::from(statement.is_pipelined()));
    [(statement.round, statement.tip), (parent_round, statement.parent_tip)]
}
