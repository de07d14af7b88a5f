//! Reads balances and transfers from archives instead of from the validators' history.

use std::cell::Cell;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use itertools::Itertools;
use silverbrook_client::LedgerPoint;
use silverbrook_state::{LazyState, State};
use silverbrook_storage::{self as storage, ArchiveReader, Snapshot, list_archives};
use silverbrook_types::{
    Account, AccountId, AccountOwners, FinalityHeader, FinalizedBatch, Height, RowOutcome,
};

use crate::error::{InputContext, InputError, ensure_input};
use crate::session::Session;

/// Archives with consecutive heights, and the state before the first of them.
pub struct ArchiveReplay<'a> {
    series: ArchiveSeries<'a>,
    state: State,
    /// False if a quota is too high until a seal in the archives sets it.
    has_exact_quotas: bool,
}

struct ArchiveSeries<'a> {
    session: &'a Session,
    path: &'a Path,
    /// Each file with the first height that no earlier one holds.
    files: Vec<(PathBuf, Height)>,
    heights: Range<Height>,
}

impl<'a> ArchiveReplay<'a> {
    /// `path` is a file or a directory. It asks validators for one table of accounts, unless the
    /// archives start at height 1 and the genesis accounts are at hand.
    pub async fn open(
        session: &'a Session,
        path: &'a Path,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let series = ArchiveSeries::open(session, path)?;
        let is_from_genesis = series.heights.start == Height(1);
        let accounts_path = session.genesis_directory.get_accounts_path();
        if is_from_genesis && accounts_path.exists() {
            let accounts = session.genesis_directory.read_accounts()?;
            let state = State::new(accounts, session.client.genesis().get_quotas())?;
            check_state_root(&state, &series.get_genesis_header())
                .with_input_context(accounts_path.display())?;
            return Ok(Self { series, state, has_exact_quotas: true });
        }
        let height = if is_from_genesis { Height(0) } else { series.heights.end.previous() };
        session.refresh_epochs();
        let reader = session.open_history(None, timeout)?;
        let table = reader.read_accounts(LedgerPoint::Height(height)).await.with_context(|| {
            format!(
                "without {} and the archives from height 1 on, a validator must supply the \
                 balances at height {height}",
                accounts_path.display()
            )
        })?;
        let (accounts, quotas) = (table.accounts().to_vec(), table.state().quotas().to_vec());
        let mut snapshot = Snapshot { height, accounts, quotas, grants: Default::default() };
        let has_exact_quotas = Cell::new(true);
        if !is_from_genesis {
            let waived = snapshot.list_waived_accounts(session.client.epochs());
            snapshot.undo_batches(series.read_batches())?;
            snapshot.undo_waivers(&waived);
            // The accounts that were opened before the archives cannot be counted.
            let count_opened = |_| {
                has_exact_quotas.set(false);
                Ok(0)
            };
            snapshot.undo_seals(session.client.epochs(), height, count_opened)?;
        }
        let state = State::new(snapshot.accounts, snapshot.quotas)?;
        Ok(Self { series, state, has_exact_quotas: has_exact_quotas.get() })
    }

    /// The last height before the archives, unless they start at genesis.
    pub fn get_omitted_height(&self) -> Option<Height> {
        Some(self.series.heights.start.previous()).filter(|&height| height > Height(0))
    }

    /// Fails if the archives start after `point`, or if it is a height above their last.
    pub fn check_start(&self, point: LedgerPoint) -> anyhow::Result<()> {
        let clock = self.series.session.client.epochs().get_clock();
        if matches!(point, LedgerPoint::Height(height) if height >= self.series.heights.end) {
            return Err(self.create_early_end_error().into());
        }
        let is_covered = match (self.get_omitted_height(), point) {
            (None, _) => true,
            (Some(omitted), LedgerPoint::Height(height)) => omitted <= height,
            _ => (self.series.read_batches().next().transpose()?)
                .is_some_and(|first| point.includes(first.header(), &clock)),
        };
        if is_covered { Ok(()) } else { Err(self.series.create_late_start_error().into()) }
    }

    pub fn create_early_end_error(&self) -> InputError {
        self.series.create_early_end_error()
    }

    /// Applies the batches through `last`, and returns the verified accounts with their header. `visit`
    /// gets each batch, the accounts before it, and the owners after it.
    pub fn apply_batches(
        self,
        last: LedgerPoint,
        mut visit: impl FnMut(&FinalizedBatch, &[Account], &AccountOwners) -> anyhow::Result<()>,
    ) -> anyhow::Result<(Vec<Account>, FinalityHeader)> {
        let mut header =
            self.get_omitted_height().is_none().then(|| self.series.get_genesis_header());
        let Self { series, state, has_exact_quotas } = self;
        let clock = series.session.client.epochs().get_clock();
        let mut owners: AccountOwners =
            state.accounts().iter().map(|account| account.owner).collect();
        let (mut state, mut batches) = (LazyState::new(state), series.read_batches());
        while header.is_none_or(|header| last != LedgerPoint::Height(header.height)) {
            let Some(finalized) = batches.next().transpose()? else {
                if last != LedgerPoint::Latest {
                    return Err(series.create_early_end_error().into());
                }
                break;
            };
            let next = *finalized.header();
            if !last.includes(&next, &clock) {
                break;
            }
            ensure!(
                header.replace(next).is_none_or(|parent| parent.compute_digest() == next.parent),
                "height {} does not follow from the previous height",
                next.height
            );
            owners.record_opened(&finalized.batch, &finalized.outcomes);
            visit(&finalized, state.accounts(), &owners)?;
            state.apply_batch(&finalized.batch.collect_input(), &finalized.outcomes)?;
        }
        let header = header.ok_or_else(|| series.create_late_start_error())?;
        let (accounts, mut checked_header) = (state.accounts().to_vec(), header);
        if !has_exact_quotas {
            for finalized in
                series.read_batches().filter_ok(|batch| batch.header().height > header.height)
            {
                let finalized = finalized?;
                state.apply_batch(&finalized.batch.collect_input(), &finalized.outcomes)?;
                checked_header = *finalized.header();
            }
        }
        check_state_root(&state.into_state(), &checked_header)?;
        Ok((accounts, header))
    }
}

impl<'a> ArchiveSeries<'a> {
    fn open(session: &'a Session, path: &'a Path) -> Result<Self, InputError> {
        let archives =
            list_archives(path, session.client.epochs()).with_input_context("--archive")?;
        let (_, first) =
            archives.first().ok_or("it holds no archive").with_input_context(path.display())?;
        let (mut files, mut heights) = (Vec::new(), first.start..first.start);
        for (file, Range { start, end }) in archives {
            ensure_input!(
                start <= heights.end,
                "{} lacks heights {} to {}; give a directory of consecutive archives",
                path.display(),
                heights.end,
                start.previous()
            );
            if end > heights.end {
                files.push((file, std::mem::replace(&mut heights.end, end)));
            }
        }
        Ok(Self { session, path, files, heights })
    }

    fn read_batches(&self) -> impl Iterator<Item = storage::Result<FinalizedBatch>> {
        let readers = self.files.iter().map(|(file, first_height)| {
            let mut reader = ArchiveReader::open(file, self.session.client.epochs())?;
            reader.skip_below(*first_height).map(|()| reader)
        });
        readers.flatten_ok().map(Result::flatten)
    }

    fn get_genesis_header(&self) -> FinalityHeader {
        self.session.client.epochs().get_genesis_certificate().statement
    }

    fn create_early_end_error(&self) -> InputError {
        InputError(format!(
            "{} ends at height {}, before the requested height or time; add the next archive",
            self.path.display(),
            self.heights.end.previous()
        ))
    }

    fn create_late_start_error(&self) -> InputError {
        InputError(format!(
            "{} starts at height {}, after the requested height or time; add the previous archive",
            self.path.display(),
            self.heights.start
        ))
    }
}

/// Whether a batch of the archives at `path` opens `account`.
pub fn is_opened_in_archives(
    session: &Session,
    path: &Path,
    account: AccountId,
) -> anyhow::Result<bool> {
    let series = ArchiveSeries::open(session, path)?;
    Ok(series.read_batches().process_results(|mut batches| {
        batches.any(|finalized| finalized.outcomes.contains(&RowOutcome::Opened(account)))
    })?)
}

fn check_state_root(state: &State, header: &FinalityHeader) -> anyhow::Result<()> {
    let height = header.height;
    ensure!(
        state.root() == header.state_root,
        "the accounts do not match the state root of height {height}"
    );
    Ok(())
}
