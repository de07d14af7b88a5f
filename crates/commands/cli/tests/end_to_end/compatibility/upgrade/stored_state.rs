//! What the validators had stored when an earlier release stopped, and the check that a history agrees with it.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use silverbrook_storage::{Options, Storage};
use silverbrook_types::{
    BatchId, ChainBatch, FinalityHeader, GenesisDescriptor, Height, RecoveredState,
};
use tempfile::TempDir;

use super::{VALIDATOR_COUNT, copy_tree};
use crate::harness::Workspace;

/// How far an unfinalized batch had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// A certified block without a batch.
    Placeholder,
    Certified,
    Committed,
    /// A validator has signed its finality header.
    Proved,
}

/// By validator index.
#[derive(Default)]
pub struct StoredStates(BTreeMap<usize, RecoveredState>);

impl StoredStates {
    pub fn read_all(workspace: &Workspace) -> Self {
        let mut states = Self::default();
        (0..VALIDATOR_COUNT).for_each(|index| states.read_validator(workspace, index));
        states
    }

    pub fn read_validator(&mut self, workspace: &Workspace, index: usize) {
        let state = read_copy(workspace, index, |storage| storage.recover().unwrap().state);
        assert!(state.safety.as_ref().is_some_and(|record| !record.is_recovering));
        self.0.insert(index, state);
    }

    pub fn list_finalized_heights(&self) -> Vec<u64> {
        let certificates = self.0.values().map(|state| state.finalized.as_ref());
        certificates.map(|last| last.map_or(0, |last| last.statement.height.0)).collect()
    }

    /// The validators' indices, by increasing finalized height.
    pub fn sort_validators_by_height(&self) -> Vec<usize> {
        let heights = self.list_finalized_heights();
        (0..VALIDATOR_COUNT).sorted_by_key(|&index| heights[index]).collect()
    }

    /// The stage of each block from the highest finalized height to the highest certificate.
    pub fn list_stages(&self) -> Vec<Stage> {
        self.list_unfinalized().into_iter().map(|(_, stage)| stage).collect()
    }

    /// Whether every stage occurs, with a placeholder between two batches. Format `version` 2 has no
    /// placeholders, and its highest certificate shows only the latest commit. Circuit 2 proves a
    /// small batch before the next is cut, and a proved height has every kind of record.
    pub fn has_every_stage(&self, version: u16) -> bool {
        let stages = self.list_stages();
        let mut windows = stages.iter().dedup().tuple_windows();
        let has_placeholder = windows.any(|(_, stage, _)| *stage == Stage::Placeholder);
        let [has_certified, has_committed, has_proved] =
            [Stage::Certified, Stage::Committed, Stage::Proved]
                .map(|stage| stages.contains(&stage));
        match version {
            1 => has_proved && has_certified && has_committed && has_placeholder,
            2 => has_proved && (has_certified || has_committed),
            _ => has_proved,
        }
    }

    /// Checks that the history of validator `index` has every header that any validator had signed or
    /// finalized, and every batch that had reached `min_stage`.
    pub fn check_history(&self, workspace: &Workspace, index: usize, min_stage: Stage) {
        read_copy(workspace, index, |storage| {
            let read_header = |height| storage.read_certificate(height).unwrap().statement;
            let finalized = self.0.values().flat_map(|state| &state.finalized);
            for header in finalized.map(|last| &last.statement).chain(self.iterate_proved()) {
                assert_eq!(read_header(header.height), *header, "validator {index}");
            }
            for (batch, _) in
                self.list_unfinalized().into_iter().filter(|entry| entry.1 >= min_stage)
            {
                assert_eq!(read_header(batch.height).batch_id, batch.id, "validator {index}");
            }
        });
    }

    fn iterate_proved(&self) -> impl Iterator<Item = &FinalityHeader> {
        self.0.values().flat_map(|state| &state.proved)
    }

    fn list_unfinalized(&self) -> Vec<(&ChainBatch, Stage)> {
        let records = self.0.values().flat_map(|state| &state.safety);
        let statements = records
            .flat_map(|record| &record.high_certificate)
            .map(|certificate| certificate.statement);
        let Some(highest) = statements.max_by_key(|statement| statement.round) else {
            return Vec::new();
        };
        let chain = self.list_ancestors(highest.tip);
        let parents = chain.iter().filter_map(|batch| Some(batch.version_1_block()?.parent));
        let commit = parents
            .chain([highest])
            .rfind(|statement| statement.parent_round.next() == statement.round);
        let committed_count =
            commit.map_or(0, |statement| self.list_ancestors(statement.parent_tip).len());
        let get_stage = |index, batch: &ChainBatch| {
            if batch.is_placeholder() {
                Stage::Placeholder
            } else if self.iterate_proved().any(|header| header.batch_id == batch.id) {
                Stage::Proved
            } else if index < committed_count {
                Stage::Committed
            } else {
                Stage::Certified
            }
        };
        chain.iter().enumerate().map(|(index, &batch)| (batch, get_stage(index, batch))).collect()
    }

    /// The blocks up to `tip` that no validator had finalized, lowest first.
    fn list_ancestors(&self, tip: BatchId) -> Vec<&ChainBatch> {
        let finalized_height = Height(self.list_finalized_heights().into_iter().max().unwrap());
        let batches = self.0.values().flat_map(|state| &state.batches);
        let batches: HashMap<_, _> = batches
            .filter(|batch| batch.is_above(finalized_height))
            .map(|batch| (batch.id, &**batch))
            .collect();
        let ancestors =
            std::iter::successors(batches.get(&tip), |batch| batches.get(&batch.parent));
        ancestors.copied().sorted_by_key(|batch| batch.timestamp_ms).collect()
    }
}

/// Works on a copy, because opening a data directory rewrites its voting log.
fn read_copy<T>(workspace: &Workspace, index: usize, read: impl FnOnce(&Storage) -> T) -> T {
    let genesis: GenesisDescriptor =
        serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let copy = TempDir::new().unwrap();
    copy_tree(&workspace.get_path(&format!("net/validator-{index}/data")), copy.path());
    let (storage, _) =
        Storage::open(copy.path(), genesis.compute_root(), Options::default()).unwrap();
    read(&storage)
}
