//! Shows that a certified state lies on an audited history.
//!
//! A quorum that certified a false state can still produce a bundle, of a history without that state.
//! Only the holder of the false certificate detects this, because it has no path. So a missing path
//! is a failure.

use silverbrook_circuit2::compute_leaf;
use silverbrook_circuit2::history::{InclusionProof, PathError, is_entry_of};
use silverbrook_types::{
    BinaryFormat, FinalityHeader, FinalizedBatch, FormatError, Height, StateRoot,
};

use crate::AuditReport;

pub const MAX_PATH_BYTES: usize = 4096;
const FORMAT: BinaryFormat = BinaryFormat {
    name: "a history path; create one with `verify --save-path`",
    magic: b"SBKHPATH",
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InclusionError {
    #[error(
        "history height: the bundle ends at height {audited}, below {height}; export a later one"
    )]
    NotAudited { height: Height, audited: Height },
    #[error(
        "history path: circuit 1 proved height {0}, so it has none; only `history verify` checks it"
    )]
    Circuit1(Height),
    #[error(
        "history path: there is none for height {0}, so only the quorum vouches for that state"
    )]
    MissingPath(Height),
    #[error(
        "history path: the audited history reaches this state root at height {0} through other \
         batches than the certified ones, so the quorum has lied"
    )]
    OtherBatches(Height),
    #[error(
        "history header: the history has another header at height {0} than the file, so the quorum \
         or that history's source has lied"
    )]
    OtherHeader(Height),
    #[error(
        "history batch: the proof of height {0} has other operations or outcomes than the archived \
         batch, so the quorum has lied"
    )]
    OtherOperations(Height),
    #[error("history path: {0}")]
    Format(FormatError),
    #[error("history path: {0}")]
    Path(PathError),
}

pub fn encode_path(proof: &InclusionProof) -> Vec<u8> {
    FORMAT.encode_file(proof)
}

/// Checks only the encoding.
pub fn decode_path(bytes: &[u8]) -> Result<InclusionProof, InclusionError> {
    FORMAT.decode_file(bytes).map_err(InclusionError::Format)
}

/// Checks that the history entry of `finalized` is that of its operations and outcomes. If its header is
/// on an audited history and has their receipt root, the proof then covers the transfers of its receipts.
pub fn verify_operations(finalized: &FinalizedBatch) -> Result<(), InclusionError> {
    let Some(leaf) = finalized.history.as_ref().map(|entry| entry.leaf) else { return Ok(()) };
    let input = finalized.batch.collect_input();
    let previous_member_count =
        usize::from(leaf.member_count).saturating_sub(input.new_member_count);
    let statement =
        input.create_statement(previous_member_count, leaf.transition, &finalized.outcomes);
    let is_proved = compute_leaf(&statement).is_ok_and(|(_, computed)| computed == leaf);
    is_proved.then_some(()).ok_or(InclusionError::OtherOperations(finalized.header().height))
}

impl AuditReport {
    /// Whether the audited accumulator holds `height`.
    pub fn has_path(&self, height: Height) -> bool {
        self.history.is_some_and(|history| (history.first_height..=self.height).contains(&height))
    }

    /// Checks that the audited history has the state root of `header`, and starts with the batches
    /// under its history root. Other batches can lead to the same state root.
    pub fn verify_header(
        &self,
        header: &FinalityHeader,
        path: Option<&[u8]>,
    ) -> Result<(), InclusionError> {
        let height = header.height;
        self.verify_inclusion(height, header.state_root, path)?;
        let is_audited = match path {
            _ if height == self.height => header.compute_digest() == self.header_digest,
            Some(path) if self.has_path(height) => {
                is_entry_of(header, Some(&decode_path(path)?.extract_entry()))
            }
            _ => height == Height(0),
        };
        is_audited.then_some(()).ok_or(InclusionError::OtherBatches(height))
    }

    /// Checks that the audited history has `state_root` at `height`.
    pub fn verify_inclusion(
        &self,
        height: Height,
        state_root: StateRoot,
        path: Option<&[u8]>,
    ) -> Result<(), InclusionError> {
        let compare_root = |proved| {
            let error = PathError::StateRoot { certified: state_root, proved };
            (proved == state_root).then_some(()).ok_or(InclusionError::Path(error))
        };
        match self.history {
            _ if height == self.height => compare_root(self.state_root),
            Some(history) if self.has_path(height) => {
                let path = path.ok_or(InclusionError::MissingPath(height))?;
                decode_path(path)?
                    .verify_state(height, state_root, history.root)
                    .map_err(InclusionError::Path)
            }
            _ if height == Height(0) => compare_root(self.genesis_state_root),
            _ if height > self.height => {
                Err(InclusionError::NotAudited { height, audited: self.height })
            }
            _ => Err(InclusionError::Circuit1(height)),
        }
    }
}
