//! `feed`: a member's outgoing and incoming transfers in ledger order, resumable from a cursor.

use std::io::Write;
use std::path::Path;

use serde::Serialize;
use silverbrook_api::{Cursor, FeedEntry, FeedQuery, PageCursor};
use silverbrook_client::{
    Direction, FeedFilter, FeedStart, HistoryReader, LedgerPoint, Period, Rfc3339Time,
};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{AccountId, FinalityHeader, Height, MemberIndex, Reference, Timeline};

use crate::archive_replay::ArchiveReplay;
use crate::arguments::ArchiveArguments;
use crate::error::{InputContext, InputError};
use crate::files::{StandardOutput, print_json};
use crate::history::{HistoryArguments, PageReader, warn_if_pruned};
use crate::session::Session;

/// A validator that is silent or cut off is replaced about this long after a call starts.
const FOLLOW_WAIT_MS: u64 = 2_000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    source: ArchiveArguments,
    /// The member whose transfers are listed [default: the profile's own]
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// Resume from the `next_cursor` of the last line that you processed. `latest` skips every saved transfer [default: the first height that is kept]
    #[arg(long, value_name = "CURSOR")]
    cursor: Option<FeedStart>,
    /// Without --cursor, the first instant of the feed, such as 2027-01-31T22:00:00+01:00
    #[arg(long, value_name = "RFC3339")]
    from_time: Option<Rfc3339Time>,
    /// The first instant after the feed. Until then, the last line has "is_final": false
    #[arg(long, value_name = "RFC3339", conflicts_with = "follow")]
    to_time: Option<Rfc3339Time>,
    /// List only the transfers from or to this account. With --direction, only that side counts
    #[arg(long, value_name = "ID")]
    account: Option<AccountId>,
    /// List only the transfers with is_incoming, or with is_outgoing
    #[arg(long, value_name = "incoming|outgoing")]
    direction: Option<Direction>,
    /// List only the transfers whose reference starts with this text
    #[arg(long, value_name = "TEXT")]
    reference_prefix: Option<String>,
    /// List only the transfers with exactly this reference
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// Keep printing transfers as they are finalized
    #[arg(long, conflicts_with = "archive")]
    pub follow: bool,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    entry: FeedEntry,
    next_cursor: PageCursor,
}

#[derive(Serialize)]
struct Summary {
    next_cursor: PageCursor,
    #[serde(skip_serializing_if = "Option::is_none")]
    pruned_height: Option<Height>,
    /// Whether `--to-time` has passed.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_final: Option<bool>,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let period = Period::ALL.with_times(self.from_time, self.to_time);
        let period = period.with_input_context("--from-time and --to-time")?;
        let (session, reader) = self.history.open_reader(self.source.archive.as_deref())?;
        let summary = match &self.source.archive {
            Some(path) => self.print_from_archives(&session, path, period).await?,
            None => self.print_from_validators(&session, &reader, period).await?,
        };
        print_json(&summary)
    }

    async fn print_from_validators(
        &self,
        session: &Session,
        reader: &HistoryReader,
        period: Period,
    ) -> anyhow::Result<Summary> {
        let member = session.resolve_member(self.member)?;
        let mut query = FeedQuery {
            cursor: None,
            to_height: None,
            reference: self.reference.clone(),
            limit: Some(MAX_PAGE_ENTRIES),
            wait_ms: Some(FOLLOW_WAIT_MS),
        };
        let is_final = reader.resolve_feed_bounds(member, &mut query, self.cursor, period).await?;
        if !self.follow && query.to_height.is_none() {
            query.to_height = Some(reader.read_height().await?);
        }
        let (mut pruned_height, mut is_first_page, filter) = (None, true, self.create_filter());
        // Only a search needs no certificate of the verified height, and so can outlast its loss.
        let to_height = query.to_height.filter(|_| query.reference.is_some());
        let mut pages = PageReader::new(&session.client, to_height);
        loop {
            let read_page = async || {
                let mut query = query.clone();
                // `pages` knows the digest of the last header, and so also passes a restart that certifies it.
                if let Some(cursor) = query.cursor.as_mut().filter(|_| !is_first_page) {
                    cursor.timeline = session.client.epochs().get_timeline();
                }
                reader.read_filtered_feed(member, &query, &filter).await
            };
            let page = pages.read_next_page(read_page).await?;
            warn_if_pruned(page.pruned_height);
            pruned_height = pruned_height.or(page.pruned_height);
            print_entries(page.entries, page.next_cursor.timeline)?;
            if page.is_caught_up && !self.follow {
                return Ok(Summary { next_cursor: page.next_cursor, pruned_height, is_final });
            }
            (query.cursor, is_first_page) = (Some(page.next_cursor), false);
        }
    }

    async fn print_from_archives(
        &self,
        session: &Session,
        path: &Path,
        mut period: Period,
    ) -> anyhow::Result<Summary> {
        let replay = ArchiveReplay::open(session, path, self.history.timeout).await?;
        // The seals in the archives may name the member or its key.
        let member = session.resolve_member(self.member)?;
        let timeline = session.client.epochs().get_timeline();
        let cursor = match self.cursor {
            Some(FeedStart::Latest) => anyhow::bail!(InputError(
                "--cursor latest needs a validator, not --archive".to_owned()
            )),
            Some(FeedStart::Cursor(cursor)) => {
                cursor.check_timeline(timeline, None)?;
                period.after = LedgerPoint::Height(cursor.position.height.previous());
                cursor.position
            }
            None => Cursor::default(),
        };
        let has_start = self.cursor.is_some() || self.from_time.is_some();
        if has_start {
            replay.check_start(period.after)?;
        }
        let pruned_height = replay.get_omitted_height().filter(|_| !has_start);
        warn_if_pruned(pruned_height);
        let (clock, early_end_error) =
            (session.client.epochs().get_clock(), replay.create_early_end_error());
        let (mut has_match, filter) = (false, self.create_filter());
        let (_, header) = replay.apply_batches(period.last, |finalized, _, owners| {
            if period.after.includes(finalized.header(), &clock) {
                return Ok(());
            }
            let FinalityHeader { height, timestamp_ms, .. } = *finalized.header();
            let mut transfers = finalized.collect_feed(member, owners)?;
            transfers.retain(|transfer| {
                Cursor { height, index: transfer.index } >= cursor
                    && !transfer.is_placeholder()
                    && self.reference.iter().all(|expected| transfer.has_reference(expected))
            });
            let entries = transfers.iter().map(|it| {
                FeedEntry::new(member, height, timestamp_ms, it, session.client.epochs())
            });
            let entries = Vec::from_iter(entries.filter(|entry| filter.accepts_entry(entry)));
            has_match |= !entries.is_empty();
            print_entries(entries, timeline)
        })?;
        // Only a later batch shows that none is missing before the start.
        if let (LedgerPoint::Time(_), LedgerPoint::Latest) = (period.after, period.last)
            && period.after.includes(&header, &clock)
        {
            return Err(early_end_error.into());
        }
        // As with pruned validators, the caller would conclude that the transfer was never made.
        if let Some(height) = pruned_height.filter(|_| self.reference.is_some() && !has_match) {
            let first_height = height.next();
            anyhow::bail!(
                "no transfer from height {first_height} on has this reference, and --archive lacks \
                 the earlier heights; add their archives, or accept that with --cursor {first_height}-0{timeline}"
            );
        }
        let next_cursor =
            cursor.max(Cursor { height: header.height.next(), index: 0 }).on_timeline(timeline);
        Ok(Summary { next_cursor, pruned_height, is_final: self.to_time.map(|_| true) })
    }

    fn create_filter(&self) -> FeedFilter {
        let Self { account, direction, .. } = *self;
        let reference_prefix = self.reference_prefix.clone();
        FeedFilter { account, direction, reference_prefix, readable_accounts: None }
    }
}

fn print_entries(entries: Vec<FeedEntry>, timeline: Timeline) -> anyhow::Result<()> {
    let mut lines = Vec::new();
    for entry in entries {
        let index = entry.record.index.saturating_add(1);
        let next_cursor = Cursor { height: entry.record.height, index }.on_timeline(timeline);
        serde_json::to_writer(&mut lines, &Line { entry, next_cursor })?;
        lines.push(b'\n');
    }
    Ok(StandardOutput.write_all(&lines)?)
}
