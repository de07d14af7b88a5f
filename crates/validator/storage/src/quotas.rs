//! The quotas that each seal has replaced. A read of past balances needs them once the replaced
//! grants are pruned.
//!
//! The epoch chain lists the files that a data directory must have: one for each kept seal that sets a
//! quota. An absent one is derived again, from the index, from archives, or from candidates that are
//! checked against the certified state root.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_state::State;
use silverbrook_types::{Account, AccountId, Digest, EpochHistory, FinalityHeader, Height};

use crate::archive::report_progress;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{is_value_intact, read_value, write_value};
use crate::snapshot::DAMAGED_SUFFIX;
use crate::{Progress, Result, Snapshot, Storage, StorageError};

pub(crate) const QUOTAS_NAME: &str = "quotas";
/// Those of one round of the search. Each costs one hash of all quotas.
const MAX_SEARCHED_CANDIDATES: usize = 100_000;

/// The state before a seal that sets quotas.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReplacedQuotas {
    account_count: u32,
    pub quotas: Vec<u32>,
}

impl Storage {
    /// Keeps the `quotas` and the number of `accounts` that precede the seal with `header`.
    pub fn write_replaced_quotas(
        &self,
        header: &FinalityHeader,
        accounts: &[Account],
        quotas: &[u32],
    ) -> Result<()> {
        let directory = self.get_quota_directory();
        directory.recreate()?;
        let replaced =
            ReplacedQuotas { account_count: accounts.len() as u32, quotas: quotas.into() };
        write_value(&directory, &format_name(header), &replaced).map(drop)
    }

    /// Those of the first seal above `height` that sets a quota.
    pub fn read_replaced_quotas(
        &self,
        epochs: &EpochHistory,
        height: Height,
    ) -> Result<ReplacedQuotas> {
        let missing = || StorageError::MissingQuotas { height };
        let seal = list_quota_seals(epochs).find(|seal| seal.height > height);
        let (directory, name) =
            (self.get_quota_directory(), format_name(&seal.ok_or_else(missing)?));
        match read_value(&directory, &name) {
            Err(StorageError::Damaged { .. }) => {
                quarantine_file(&directory, &name).and(Err(missing()))
            }
            result => tolerate_loss(result)?.ok_or_else(missing),
        }
    }

    /// The seals through `last_height` that follow a kept height, set a quota and have no file.
    pub fn list_seals_without_quotas(
        &self,
        epochs: &EpochHistory,
        last_height: Height,
    ) -> Result<Vec<FinalityHeader>> {
        let names = self.get_quota_directory().list()?;
        let heights = self.find_first_unpruned().next()..=last_height;
        let seals = list_quota_seals(epochs).filter(|seal| heights.contains(&seal.height));
        Ok(seals.filter(|seal| !names.contains(&format_name(seal))).collect())
    }

    /// Stores the quotas that `seal` has replaced, by counting the accounts that were opened since each
    /// grant. `current` is a later state. `find_pruned_opening` returns the first account that was
    /// opened in the given pruned heights.
    pub fn derive_replaced_quotas(
        &self,
        epochs: &EpochHistory,
        current: &Snapshot,
        seal: &FinalityHeader,
        find_pruned_opening: impl Fn(Range<Height>) -> Result<Option<AccountId>>,
    ) -> Result<()> {
        let first_unpruned = self.find_first_unpruned();
        let count_accounts = |height: Height| -> Result<usize> {
            if height.next() < first_unpruned
                && let Some(account) = find_pruned_opening(height.next()..first_unpruned)?
            {
                return Ok(account.0 as usize);
            }
            let after = height.max(first_unpruned.previous());
            Ok(current.accounts.len() - self.count_opened_accounts(after, current.height)?)
        };
        let mut past = Snapshot { height: seal.height.previous(), ..current.clone() };
        let account_count = count_accounts(past.height)?;
        past.undo_openings(current.accounts.len() - account_count);
        past.undo_waivers(&current.list_waived_accounts(epochs));
        past.undo_seals(epochs, current.height, |at| Ok(account_count - count_accounts(at)?))?;
        self.write_replaced_quotas(seal, &past.accounts, &past.quotas)
    }

    /// Stores the first of `candidates` that gives the certified state root before `seal`, and returns
    /// whether there is one. `current` is a later state. It also tries some possible numbers of opened
    /// accounts from `search_index` on, as data of an earlier release may have no other source. It advances
    /// that index, and clears it after the last combination.
    pub fn select_replaced_quotas(
        &self,
        epochs: &EpochHistory,
        mut current: Snapshot,
        seal: &FinalityHeader,
        (mut candidates, search_index): (Vec<Vec<u32>>, &mut Option<usize>),
        progress: Progress,
    ) -> Result<bool> {
        let (start_height, height) = (current.height, seal.height.previous());
        let state_root = self.read_certificate(height)?.statement.state_root;
        let waived = current.list_waived_accounts(epochs);
        while current.height > height {
            report_progress(progress, current.height)?;
            self.rewind_snapshot(&mut current, height)?;
        }
        current.undo_waivers(&waived);
        let groups = current.undo_grants(epochs, start_height);
        let Snapshot { accounts, quotas, .. } = current;
        // The state root does not fix the number of trailing zero quotas.
        candidates.retain(|candidate| candidate.len() == quotas.len());
        let Ok(state) = State::new(accounts, vec![0; quotas.len()]) else { return Ok(false) };

        // Each earlier seal has one unknown: the id of the first account that was opened after it.
        let first_ids = groups.iter().map(|(grant_height, grants)| {
            let ids = grants.iter().flat_map(|grant| &grant.opened_ids).map(|id| id + 1);
            let ids = std::iter::once(0).chain(ids.filter(|_| grant_height.is_some()).sorted());
            ids.filter(|&id| grants.iter().all(|grant| grant.count_opened(id) <= grant.quota))
                .collect_vec()
        });
        let first_ids = first_ids.collect_vec();
        let combination_count = first_ids.iter().map(Vec::len).fold(1, usize::saturating_mul);
        let indexes = search_index.map_or(0..0, |start| {
            start..combination_count.min(start.saturating_add(MAX_SEARCHED_CANDIDATES))
        });
        let searched = indexes.clone().map(|mut index| {
            let mut quotas = quotas.clone();
            for (grants, ids) in groups.values().zip(&first_ids) {
                let first_id = ids[index % ids.len()];
                grants.iter().for_each(|grant| grant.restore_quota(&mut quotas, first_id));
                index /= ids.len();
            }
            quotas
        });
        for candidate in candidates.into_iter().chain(searched) {
            report_progress(progress, height)?;
            if state.compute_root_with_quotas(&candidate) == state_root {
                self.write_replaced_quotas(seal, state.accounts(), &candidate)?;
                return Ok(true);
            }
        }
        *search_index = search_index.and(Some(indexes.end)).filter(|&end| end < combination_count);
        Ok(false)
    }

    /// Renames the damaged files, whose seals then show in [`Self::list_seals_without_quotas`]. Renames
    /// back those whose read error has ended.
    pub(crate) fn check_quota_files(&self) -> Result<()> {
        let directory = self.get_quota_directory();
        for name in directory.list()? {
            if let Some(original_name) = name.strip_suffix(DAMAGED_SUFFIX) {
                if is_value_intact(&directory, original_name)? {
                    directory.remove(&name)?;
                } else if is_value_intact(&directory, &name)? {
                    directory.rename(&name, original_name)?;
                }
            } else if name.parse::<Digest>().is_ok() && !is_value_intact(&directory, &name)? {
                quarantine_file(&directory, &name)?;
            }
        }
        Ok(())
    }

    fn get_quota_directory(&self) -> Directory {
        self.store.root.get_child(QUOTAS_NAME)
    }
}

impl Snapshot {
    /// Like [`Self::undo_seals`], if the opened accounts cannot be counted because heights are pruned.
    /// Returns false if `later_accounts` are from before `replaced`.
    pub fn restore_quotas(
        &mut self,
        epochs: &EpochHistory,
        replaced: ReplacedQuotas,
        later_accounts: &[Account],
    ) -> bool {
        let ReplacedQuotas { account_count, mut quotas } = replaced;
        let Some(opened) = later_accounts.get(self.accounts.len()..account_count as usize) else {
            return false;
        };
        let waivers = &epochs.get_latest().descriptor.quota_waivers;
        for (account, id) in opened.iter().zip(self.accounts.len() as u32..) {
            quotas[account.owner.as_usize()] += u32::from(!waivers.contains_account(AccountId(id)));
        }
        quotas.truncate(self.quotas.len());
        self.quotas = quotas;
        true
    }
}

fn quarantine_file(directory: &Directory, name: &str) -> Result<()> {
    directory.rename(name, &format!("{name}{DAMAGED_SUFFIX}"))
}

/// Omits the temporary files of a running validator.
pub(crate) fn list_quota_files(directory: &Directory) -> Result<Vec<String>> {
    let mut names = directory.list()?;
    names.retain(|name| name.parse::<Digest>().is_ok());
    Ok(names)
}

/// The files for the seals of `heights`.
pub(crate) fn list_quota_names(
    epochs: &EpochHistory,
    heights: RangeInclusive<Height>,
) -> Vec<String> {
    let seals = list_quota_seals(epochs).filter(|seal| heights.contains(&seal.height));
    seals.map(|seal| format_name(&seal)).collect()
}

fn list_quota_seals(epochs: &EpochHistory) -> impl Iterator<Item = FinalityHeader> {
    let seals = epochs.list_all_seals().into_iter();
    seals.filter(|link| !link.seal.list_quota_changes().is_empty()).map(|link| *link.header())
}

/// A restart may reuse the seal's height, but not the digest of its parent with another state.
fn format_name(seal: &FinalityHeader) -> String {
    seal.parent.to_string()
}
