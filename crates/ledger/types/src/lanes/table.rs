//! The heads of all chains, and the Merkle tree over them.

use std::io;
use std::iter::zip;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_crypto::HashQueue;

use super::entries::iterate_keyed_requests;
use crate::limits::MAX_MEMBERS;
use crate::merkle::{MerklePath, MerkleTree};
use crate::{
    AccountOwners, Batch, Digest, ExecutedRequest, FinalityHeader, Height, Lane, LaneError,
    MemberIndex, RowOutcome, append_encoding, read_vector,
};

const CHAINS_PER_MEMBER: usize = 3;
const LINK_DOMAIN: &str = "lane link";
const HEAD_DOMAIN: &str = "lane head";

/// The index of a chain in the lane table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChainIndex(usize);

/// The last link of a chain. The default value stands for a chain without links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneHead {
    pub height: Height,
    pub timestamp_ms: u64,
    /// Covers the previous head and the link's entries.
    pub digest: Digest,
}

/// It ends at the last chain that has a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneTable {
    heads: Vec<LaneHead>,
    tree: MerkleTree,
}

/// Shows the head of one chain, given the table's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneProof {
    chain_count: u32,
    tree_root: Digest,
    /// Empty for a chain past the table's end.
    siblings: Vec<Digest>,
}

impl ChainIndex {
    pub fn from_feed(member: MemberIndex) -> Self {
        Self(member.as_usize() * CHAINS_PER_MEMBER)
    }

    pub fn from_lane(member: MemberIndex, lane: Lane) -> Self {
        let offset = match lane {
            Lane::Keys => 1,
            Lane::Rows => 2,
        };
        Self(Self::from_feed(member).0 + offset)
    }

    pub fn as_usize(self) -> usize {
        self.0
    }
}

impl LaneHead {
    /// `entries` is the concatenation of the entries' encodings.
    #[must_use]
    pub(crate) fn append_link(self, height: Height, timestamp_ms: u64, entries: &[u8]) -> Self {
        let entries_digest = Digest(blake3::hash(entries).into());
        Self { height, timestamp_ms, digest: Digest::compute(LINK_DOMAIN, &(self, entries_digest)) }
    }

    fn compute_leaf(&self) -> Digest {
        Digest::compute(HEAD_DOMAIN, self)
    }
}

impl LaneTable {
    pub fn compute_root(&self) -> Digest {
        compute_table_root(self.heads.len() as u32, self.tree.root())
    }

    pub fn get_head(&self, chain: ChainIndex) -> LaneHead {
        self.heads.get(chain.0).copied().unwrap_or_default()
    }

    pub fn get_proof(&self, chain: ChainIndex) -> LaneProof {
        let is_present = chain.0 < self.heads.len();
        let siblings = if is_present { self.tree.get_path(chain.0).siblings } else { Vec::new() };
        LaneProof { chain_count: self.heads.len() as u32, tree_root: self.tree.root(), siblings }
    }

    /// Adds the links of `batch`, whose height and timestamp are those of `header`.
    pub fn apply_batch(
        &mut self,
        header: &FinalityHeader,
        batch: &Batch,
        outcomes: &[RowOutcome],
        owners: &AccountOwners,
    ) -> Result<(), LaneError> {
        let (mut links, outcomes) = (Vec::new(), &batch.derive_outcomes(outcomes));
        let has_keys = |executed: &ExecutedRequest| executed.request.get_key_lane().is_some();
        let requests: Vec<_> = batch.iterate_executed(outcomes).filter(has_keys).collect();
        for (request, keyed) in iterate_keyed_requests(&requests) {
            for (member, lane) in batch.iterate_lanes(request) {
                append_encoding(get_link(&mut links, ChainIndex::from_lane(member, lane)), &keyed);
            }
        }
        let mut encoding = Vec::new();
        batch.visit_transfers(outcomes, owners, None, |transfer| {
            encoding.clear();
            append_encoding(&mut encoding, &transfer);
            for member in transfer.iterate_members() {
                get_link(&mut links, ChainIndex::from_feed(member)).extend_from_slice(&encoding);
            }
        })?;
        if links.len() > self.heads.len() {
            self.heads.resize(links.len(), LaneHead::default());
            *self = Self::from_heads(std::mem::take(&mut self.heads));
        }
        self.append_links(header, &links);
        Ok(())
    }

    /// [`LaneHead::append_link`] for each chain whose item of `links` is not empty.
    fn append_links(&mut self, header: &FinalityHeader, links: &[Vec<u8>]) {
        let FinalityHeader { height, timestamp_ms, .. } = *header;
        let indexes: Vec<_> = (0..links.len()).filter(|&index| !links[index].is_empty()).collect();
        let mut entries = HashQueue::default();
        indexes.iter().for_each(|&index| entries.push_bytes(&links[index]));
        let previous_heads = indexes.iter().map(|&index| self.heads[index]);
        let digests = Digest::compute_each(LINK_DOMAIN, previous_heads.zip(entries.into_digests()));
        for (&index, digest) in zip(&indexes, digests) {
            self.heads[index] = LaneHead { height, timestamp_ms, digest };
        }
        let leaves =
            Digest::compute_each(HEAD_DOMAIN, indexes.iter().map(|&index| self.heads[index]));
        self.tree.update_leaves(&Vec::from_iter(zip(indexes, leaves)));
    }

    fn from_heads(heads: Vec<LaneHead>) -> Self {
        Self { tree: MerkleTree::new(heads.iter().map(LaneHead::compute_leaf).collect()), heads }
    }
}

impl Default for LaneTable {
    fn default() -> Self {
        Self::from_heads(Vec::new())
    }
}

/// A vector of optional heads, so that a chain without links takes one byte.
impl BorshSerialize for LaneTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let heads = self.heads.iter().map(|head| (*head != LaneHead::default()).then_some(head));
        heads.collect::<Vec<_>>().serialize(writer)
    }
}

impl BorshDeserialize for LaneTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let heads = read_vector(reader, "chain count", MAX_MEMBERS * CHAINS_PER_MEMBER)?;
        if heads.contains(&Some(LaneHead::default())) {
            let message = "a chain without links has a head, expected none";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self::from_heads(heads.into_iter().map(Option::unwrap_or_default).collect()))
    }
}

impl LaneProof {
    /// Whether `head` is the head of `chain` in the table with `root`.
    pub(crate) fn verify(&self, chain: ChainIndex, head: LaneHead, root: Digest) -> bool {
        let path = MerklePath { index: chain.0 as u32, siblings: self.siblings.clone() };
        let is_head = match path.index < self.chain_count {
            true => path.verify(head.compute_leaf(), self.tree_root),
            false => head == LaneHead::default(),
        };
        is_head && compute_table_root(self.chain_count, self.tree_root) == root
    }
}

fn compute_table_root(chain_count: u32, tree_root: Digest) -> Digest {
    Digest::compute("lane table", &(chain_count, tree_root))
}

/// The encoded entries of the new link of `chain`.
fn get_link(links: &mut Vec<Vec<u8>>, chain: ChainIndex) -> &mut Vec<u8> {
    if links.len() <= chain.0 {
        links.resize_with(chain.0 + 1, Vec::new);
    }
    &mut links[chain.0]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chain_without_links_has_one_encoding() {
        let is_valid = |head| borsh::from_slice::<LaneTable>(&crate::encode(&vec![head])).is_ok();
        assert_eq!([None, Some(LaneHead::default())].map(is_valid), [true, false]);
    }
}
