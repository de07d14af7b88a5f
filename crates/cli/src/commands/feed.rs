//! `feed`: a member's outgoing and incoming transfers in ledger order, resumable from a cursor.

use std::io::Write;

use serde::Serialize;
use serde_json::json;
use silverbrook_api::{Cursor, FeedEntry, FeedPage, paths};
use silverbrook_types::{Height, MemberIndex};

use crate::files::print_json;
use crate::history::{HistoryArguments, PAGE_LENGTH};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    history: HistoryArguments,
    /// The member whose transfers are listed [default: the profile's own]
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// Resume from the `next_cursor` of the last line that you processed
    #[arg(long, value_name = "HEIGHT-INDEX", default_value_t)]
    cursor: Cursor,
    /// Keep printing transfers as they are finalized
    #[arg(long)]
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
        let source = self.history.open_source()?;
        let path = paths::format_feed(source.session.resolve_member(self.member)?);
        let final_height = source.get_height(Height(0)).await?;
        // A validator returns an empty page when its wait ends, which must precede the timeout.
        let wait_ms = if self.follow { self.history.timeout.as_millis() / 2 } else { 0 };
        let mut cursor = self.cursor;
        while self.follow || cursor.height <= final_height {
            let query = format!("cursor={cursor}&limit={PAGE_LENGTH}&wait_ms={wait_ms}");
            let page: FeedPage = source.fetch_json(&format!("{path}?{query}")).await?;
            let mut lines = Vec::new();
            for entry in page.entries {
                let index = entry.record.index.saturating_add(1);
                let next_cursor = Cursor { height: entry.record.height, index };
                serde_json::to_writer(&mut lines, &Line { entry, next_cursor })?;
                lines.push(b'\n');
            }
            std::io::stdout().write_all(&lines)?;
            cursor = page.next_cursor;
        }
        print_json(&json!({ "next_cursor": cursor }))
    }
}
