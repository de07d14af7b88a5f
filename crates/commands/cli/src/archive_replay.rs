//! Reads balances and transfers from archives instead of from validators.

use std::path::Path;

use anyhow::{Context, ensure};
use silverbrook_client::LedgerPoint;
use silverbrook_state::State;
use silverbrook_storage::{ArchiveReader, list_archives};
use silverbrook_types::{
    Account, AccountOwners, Amount, FinalityCertificate, FinalityHeader, FinalizedBatch, Outcome,
};

use crate::error::{InputContext, ensure_input};
use crate::session::Session;

/// The accounts after the batch of `header`.
pub struct ReplayedLedger {
    pub header: FinalityHeader,
    pub accounts: Vec<Account>,
    pub owners: AccountOwners,
    quotas: Vec<u32>,
}

/// Applies the certified batches in the file or directory `path` to the genesis accounts, up to
/// `last`. Calls `visit` with each batch and the ledger after it.
pub fn replay_archives(
    session: &Session,
    path: &Path,
    last: LedgerPoint,
    mut visit: impl FnMut(&FinalizedBatch, &ReplayedLedger) -> anyhow::Result<()>,
) -> anyhow::Result<ReplayedLedger> {
    let (committee, mut ledger) =
        (session.client.committee(), ReplayedLedger::load_genesis(session)?);
    let mut is_complete = last == LedgerPoint::Height(ledger.header.height);
    for (archive, heights) in list_archives(path, committee).blame_input("--archive")? {
        let next_height = ledger.header.height.next();
        if is_complete || heights.end <= next_height {
            continue;
        }
        ensure_input!(
            heights.start <= next_height,
            "{} lacks height {next_height}; give a directory with the archives from height 1 on",
            path.display()
        );
        for finalized in ArchiveReader::open(&archive, committee)? {
            let finalized = finalized?;
            let header = finalized.header();
            if header.height >= next_height && last.includes(header) {
                ledger.apply_batch(&finalized).with_context(|| {
                    format!("height {} does not follow from the previous height", header.height)
                })?;
                visit(&finalized, &ledger)?;
            }
            is_complete = !last.includes(header) || last == LedgerPoint::Height(header.height);
            if is_complete {
                break;
            }
        }
    }
    ensure_input!(
        is_complete || last == LedgerPoint::Latest && ledger.header.height.0 > 0,
        "{} ends at height {}, before the requested height or time; add the next archive",
        path.display(),
        ledger.header.height
    );
    ledger.check_state_root()?;
    Ok(ledger)
}

impl ReplayedLedger {
    fn load_genesis(session: &Session) -> anyhow::Result<Self> {
        let accounts = session.genesis_directory.read_accounts()?;
        let ledger = Self {
            header: FinalityCertificate::genesis(session.client.committee()).statement,
            owners: accounts.iter().map(|account| account.owner).collect(),
            quotas: session.client.genesis().get_quotas(),
            accounts,
        };
        let path = session.genesis_directory.get_accounts_path();
        ledger.check_state_root().blame_input(path.display())?;
        Ok(ledger)
    }

    fn apply_batch(&mut self, finalized: &FinalizedBatch) -> Option<()> {
        let parent = std::mem::replace(&mut self.header, *finalized.header());
        self.owners.record_opened(&finalized.batch, &finalized.outcomes);
        for (signed, &outcome) in
            finalized.batch.collect_operations().iter().zip(&finalized.outcomes)
        {
            for (account, change) in signed.operation.list_balance_changes(outcome) {
                let balance = &mut self.accounts.get_mut(account.0 as usize)?.balance;
                balance.0 = balance.0.checked_add_signed(change)?;
            }
            if let Outcome::Opened(_) = outcome {
                let quota = self.quotas.get_mut(signed.member.as_usize())?;
                *quota = quota.checked_sub(1)?;
                self.accounts.push(Account { owner: signed.member, balance: Amount(0) });
            }
        }
        (self.header.parent == parent.compute_digest()).then_some(())
    }

    fn check_state_root(&self) -> anyhow::Result<()> {
        ensure!(
            State::new(self.accounts.clone(), self.quotas.clone())?.root()
                == self.header.state_root,
            "the accounts do not match the state root of height {}",
            self.header.height
        );
        Ok(())
    }
}
