//! Builds receipts, and wakes the clients that wait for them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use silverbrook_api::Certified;
use silverbrook_types::{
    FinalityCertificate, FinalizedBatch, GenesisRoot, Height, Receipt, ReceiptTree, RequestKey,
};
use tokio::sync::watch;

/// Retries after a failover ask for the heights of the last few seconds.
const CACHED_TREE_COUNT: usize = 32;

pub struct Receipts {
    genesis_root: GenesisRoot,
    waiters: Mutex<HashMap<RequestKey, watch::Sender<Option<SavedRequest>>>>,
    trees: Cache<Height, Arc<CertifiedTree>>,
    /// The trees of the latest verified proofs, oldest first.
    proved_trees: Mutex<VecDeque<Arc<ReceiptTree>>>,
}

/// A registration for the next finalized request with one key. Dropping it unregisters.
pub struct Waiter<'a> {
    receipts: &'a Receipts,
    key: RequestKey,
    /// `None` only during the drop.
    receiver: Option<watch::Receiver<Option<SavedRequest>>>,
}

/// A batch's receipts and a request's index in it.
type SavedRequest = (Arc<CertifiedTree>, usize);
type CertifiedTree = (FinalityCertificate, Arc<ReceiptTree>);

impl Receipts {
    pub fn new(genesis_root: GenesisRoot) -> Self {
        Self {
            genesis_root,
            waiters: Mutex::default(),
            trees: Cache::new(CACHED_TREE_COUNT),
            proved_trees: Mutex::default(),
        }
    }

    /// Keeps `tree`, so that clients do not wait for it to be hashed again once it is certified.
    pub fn insert_proved_tree(&self, tree: Arc<ReceiptTree>) {
        let mut trees = self.proved_trees.lock();
        if trees.len() == CACHED_TREE_COUNT {
            trees.pop_front();
        }
        trees.push_back(tree);
    }

    /// Register before looking in storage, so that a request finalized in between is not missed.
    pub fn register_waiter(&self, key: RequestKey) -> Waiter<'_> {
        let receiver = self.waiters.lock().entry(key).or_default().subscribe();
        Waiter { receipts: self, key, receiver: Some(receiver) }
    }

    /// Ends every wait without a receipt.
    pub fn release_waiters(&self) {
        self.waiters.lock().clear();
    }

    /// Hashes the whole batch, unless its tree is cached. `None` if `request_index` is out of range.
    pub fn build_receipt(
        &self,
        finalized: &FinalizedBatch,
        request_index: usize,
    ) -> Option<Certified<Receipt>> {
        extract_receipt(&(self.get_tree(finalized)?, request_index))
    }

    /// Like [`Self::build_receipt`], if that takes no hashing.
    pub fn get_cached_receipt(
        &self,
        height: Height,
        request_index: usize,
    ) -> Option<Certified<Receipt>> {
        extract_receipt(&(self.trees.get(&height)?, request_index))
    }

    fn get_tree(&self, finalized: &FinalizedBatch) -> Option<Arc<CertifiedTree>> {
        let build_tree = || {
            let root = finalized.header().receipt_root;
            let proved = self.proved_trees.lock().iter().rfind(|tree| tree.root() == root).cloned();
            let tree = proved.or_else(|| {
                ReceiptTree::new(self.genesis_root, &finalized.batch, &finalized.outcomes)
                    .map(Arc::new)
            });
            tree.map(|tree| Arc::new((finalized.certificate.clone(), tree))).ok_or(())
        };
        self.trees.get_or_insert_with(&finalized.header().height, build_tree).ok()
    }

    pub fn wake_waiters(&self, finalized: &FinalizedBatch) {
        let mut waiters = self.waiters.lock();
        let requests = finalized.batch.requests.iter().enumerate();
        let entries: Vec<_> = requests
            .filter_map(|(index, signed)| Some((index, waiters.remove(&signed.request.key)?)))
            .collect();
        drop(waiters);
        let tree = if entries.is_empty() { None } else { self.get_tree(finalized) };
        for (index, sender) in entries {
            sender.send_replace(tree.clone().map(|tree| (tree, index)));
        }
    }
}

impl Waiter<'_> {
    /// Cancel-safe. `None` if the waiter was released, after which storage may hold the request.
    pub async fn wait_for_receipt(&mut self) -> Option<Certified<Receipt>> {
        let saved = self.receiver.as_mut()?.wait_for(Option::is_some).await.ok()?;
        extract_receipt(saved.as_ref()?)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.receiver = None;
        let mut waiters = self.receipts.waiters.lock();
        if waiters.get(&self.key).is_some_and(watch::Sender::is_closed) {
            waiters.remove(&self.key);
        }
    }
}

fn extract_receipt((certified, request_index): &SavedRequest) -> Option<Certified<Receipt>> {
    let (certificate, tree) = &**certified;
    let value = tree.get_receipt(certificate.statement.height, *request_index)?;
    Some(Certified { certificate: certificate.clone(), value })
}
