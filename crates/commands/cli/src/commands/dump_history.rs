//! `history dump`: writes all transfers that a mirror has replayed.

use std::io::{BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::Context;
use serde::Serialize;
use serde_json::json;
use silverbrook_api::create_csv_writer;
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_mirror::MirrorDirectory;
use silverbrook_storage::{HistoryFiles, TransferRecord, list_user_transfers};
use silverbrook_types::{
    AccountId, Amount, EpochHistory, GenesisDescriptor, Height, MemberIndex, RequestId,
};

use crate::error::{InputContext, ensure_input};
use crate::files::{OutputFile, print_json, read_json};

const CSV_HEADER: &str =
    "height,index,timestamp_ms,member,request_id,from,to,amount,reference,linked,status,grant_id";
const WRITE_ERROR: &str = "cannot write the transfers";

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a mirror, which may be running
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The mirror's --archive-dir, for the heights that it has pruned [default: archives in --data-dir]
    #[arg(long, value_name = "DIR")]
    archive_dir: Option<PathBuf>,
    #[arg(long, value_enum, default_value_t = Format::Csv)]
    format: Format,
    #[arg(long, value_name = "H", default_value_t = Height(1))]
    from_height: Height,
    /// [default: the mirror's last height]
    #[arg(long, value_name = "H")]
    to_height: Option<Height>,
    /// Replaced only by a complete dump [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// A text that a spreadsheet would take for a formula gets a leading apostrophe
    Csv,
    /// One entry of /v1/transfers in each line
    Jsonl,
}

#[derive(Serialize)]
pub struct TransferRow {
    height: Height,
    index: u32,
    timestamp_ms: u64,
    member: MemberIndex,
    request_id: RequestId,
    from: AccountId,
    to: AccountId,
    amount: Amount,
    reference: String,
    linked: bool,
    status: &'static str,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let directory = MirrorDirectory(self.data_dir.clone());
        let context = "--data-dir must be the directory of a mirror";
        let descriptor: GenesisDescriptor =
            read_json(&directory.get_genesis_files().genesis_file).with_input_context(context)?;
        let epochs = EpochHistory::new(descriptor).with_input_context(context)?;
        let archives = self.archive_dir.clone().unwrap_or_else(|| directory.get_archive_path());
        let files = HistoryFiles::open(&directory.get_store_path(), &archives, &epochs)?;
        let (first, stored) = (self.from_height.max(Height(1)), files.get_last_height());
        let last = self.to_height.unwrap_or(stored);
        anyhow::ensure!(
            last <= stored,
            "--to-height is {last}, but the mirror is at height {stored}"
        );
        ensure_input!(
            first <= last.next(),
            "--from-height is {first}, above the last height, {last}"
        );
        let Some(path) = &self.output else {
            let count = self.write_transfers(&files, first..=last, std::io::stdout().lock())?;
            tracing::info!("wrote the {count} transfers of heights {first} to {last}");
            return Ok(());
        };
        let is_earlier_dump =
            |bytes: &[u8]| is_transfer_line(bytes) || has_header(CSV_HEADER)(bytes);
        let mut output = OutputFile::create(path, is_earlier_dump)?;
        let count = self.write_transfers(&files, first..=last, &mut output)?;
        output.commit()?;
        print_json(&json!({ "first_height": first, "last_height": last, "transfer_count": count }))
    }

    /// Returns their number.
    fn write_transfers(
        &self,
        files: &HistoryFiles,
        heights: RangeInclusive<Height>,
        output: impl Write,
    ) -> anyhow::Result<u64> {
        let (mut output, mut count) = (BufWriter::new(output), 0);
        if let Format::Csv = self.format {
            writeln!(output, "{CSV_HEADER}").context(WRITE_ERROR)?;
        }
        files.visit_batches(heights, |finalized| {
            let records = list_user_transfers(finalized).inspect(|_| count += 1);
            output.write_all(&self.format.encode_transfers(records)?).context(WRITE_ERROR)
        })?;
        output.flush().context(WRITE_ERROR).map(|()| count)
    }
}

impl Format {
    fn encode_transfers(
        self,
        records: impl Iterator<Item = TransferRecord>,
    ) -> anyhow::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self {
            Self::Csv => {
                let mut writer = create_csv_writer().from_writer(&mut bytes);
                for record in records {
                    let grant_id = record.grant_id;
                    writer.serialize((TransferRow::from(record), grant_id))?;
                }
                writer.flush()?;
            }
            Self::Jsonl => {
                for record in records {
                    serde_json::to_writer(&mut bytes, &record.describe_transfer())?;
                    bytes.push(b'\n');
                }
            }
        }
        Ok(bytes)
    }
}

fn is_transfer_line(bytes: &[u8]) -> bool {
    let line = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
    serde_json::from_slice::<silverbrook_api::TransferRecord>(line).is_ok()
}

impl From<TransferRecord> for TransferRow {
    fn from(record: TransferRecord) -> Self {
        let TransferRecord {
            position, timestamp_ms, request, transfer, reference, outcome, ..
        } = record;
        Self {
            height: position.height,
            index: position.index,
            timestamp_ms,
            member: request.member,
            request_id: request.id,
            from: transfer.from,
            to: transfer.to,
            amount: transfer.amount,
            reference: silverbrook_types::format_cell(&reference.to_string()),
            linked: transfer.linked,
            status: outcome.as_str(),
        }
    }
}
