//! `feed`: a member's outgoing and incoming transfers in ledger order, resumable from a cursor.

use std::io::Write;
use std::path::Path;

use serde::Serialize;
use serde_json::json;
use silverbrook_api::{Cursor, FeedEntry, FeedQuery};
use silverbrook_client::{HistoryReader, LedgerPoint};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{FinalityHeader, MemberIndex, Reference};

use crate::archive_replay::replay_archives;
use crate::arguments::ArchiveArguments;
use crate::files::print_json;
use crate::history::HistoryArguments;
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
    /// Resume from the `next_cursor` of the last line that you processed
    #[arg(long, value_name = "HEIGHT-INDEX", default_value_t)]
    cursor: Cursor,
    /// List only the transfers with exactly this reference
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// Keep printing transfers as they are finalized
    #[arg(long, conflicts_with = "archive")]
    follow: bool,
}

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    entry: FeedEntry,
    next_cursor: Cursor,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let (session, reader) = self.history.open_reader()?;
        let member = session.resolve_member(self.member)?;
        let next_cursor = match &self.source.archive {
            Some(path) => self.print_from_archives(&session, member, path)?,
            None => self.print_from_validators(&reader, member).await?,
        };
        print_json(&json!({ "next_cursor": next_cursor }))
    }

    async fn print_from_validators(
        &self,
        reader: &HistoryReader,
        member: MemberIndex,
    ) -> anyhow::Result<Cursor> {
        let mut query = FeedQuery {
            cursor: Some(self.cursor),
            to_height: if self.follow { None } else { Some(reader.read_height().await?) },
            reference: self.reference.clone(),
            limit: Some(MAX_PAGE_ENTRIES),
            wait_ms: Some(FOLLOW_WAIT_MS),
        };
        loop {
            let page = reader.read_feed(member, &query).await?;
            print_entries(page.entries)?;
            if page.is_caught_up && !self.follow {
                return Ok(page.next_cursor);
            }
            query.cursor = Some(page.next_cursor);
        }
    }

    fn print_from_archives(
        &self,
        session: &Session,
        member: MemberIndex,
        path: &Path,
    ) -> anyhow::Result<Cursor> {
        let ledger = replay_archives(session, path, LedgerPoint::Latest, |finalized, ledger| {
            let FinalityHeader { height, timestamp_ms, .. } = ledger.header;
            let mut transfers = finalized.collect_feed(member, &ledger.owners)?;
            transfers.retain(|transfer| {
                Cursor { height, index: transfer.index } >= self.cursor
                    && self.reference.iter().all(|it| *it == transfer.get_reference())
            });
            print_entries(
                transfers.iter().map(|it| FeedEntry::new(member, height, timestamp_ms, it)),
            )
        })?;
        Ok(self.cursor.max(Cursor { height: ledger.header.height.next(), index: 0 }))
    }
}

fn print_entries(entries: impl IntoIterator<Item = FeedEntry>) -> anyhow::Result<()> {
    let mut lines = Vec::new();
    for entry in entries {
        let index = entry.record.index.saturating_add(1);
        let next_cursor = Cursor { height: entry.record.height, index };
        serde_json::to_writer(&mut lines, &Line { entry, next_cursor })?;
        lines.push(b'\n');
    }
    Ok(std::io::stdout().write_all(&lines)?)
}
