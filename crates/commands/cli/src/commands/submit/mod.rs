//! `submit`: a member's CSV file of transfers. Each row has a key on the ledger, so it is paid at
//! most once, whatever file holds it and wherever the command runs.

mod payment;
mod plan;
mod prediction;
mod release1;
mod report;

use std::cell::Cell;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures_util::{StreamExt, stream};
use itertools::Itertools;
use silverbrook_client::{Client, DEFAULT_EXPIRY};
use silverbrook_submitter::{IdempotencyKey, Resolution, Run, Submission, Submitter};
use silverbrook_types::{Height, Lane, MemberIndex, Outcome};

use self::payment::{
    Payment, Prefix, check_links, collect_payments, describe_first_run, get_prefix,
    split_into_requests,
};
use self::plan::{Ambiguity, EarlierRuns};
use self::prediction::{Prediction, predict_outcomes};
use self::release1::{JournalReader, JournalRecords};
use self::report::{OutputArguments, Report, sum_amounts};
use crate::arguments::parse_seconds;
use crate::error::{InputContext, InputError, ensure_input};
use crate::pending::{PendingCommands, remove_pending_file};
use crate::progress::create_progress_bar;
use crate::session::{LedgerArguments, Session};
use crate::submitter::{CommandSubmitter, RetentionArguments, advise_on_expiry};
use crate::table::receipts::RowStatus;
use crate::table::transfers::{PaymentRow, read_payments};

/// Up to this many requests, waiting for each in turn takes only seconds.
const MAX_SEQUENTIAL_REQUESTS: usize = 8;
const UNORDERED_CONCURRENCY: usize = 32;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// Columns from,to,amount, and optionally reference and linked (true joins a row to the next)
    #[arg(long, value_name = "CSV")]
    transfers: PathBuf,
    #[command(flatten)]
    outputs: OutputArguments,
    /// Predict the outcomes from the current balances, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// Refuse the file unless it has this many rows
    #[arg(long, value_name = "COUNT")]
    expect_rows: Option<usize>,
    /// Refuse the file unless its amounts sum to this control total
    #[arg(long, value_name = "N")]
    expect_total: Option<u128>,
    /// Pay the other rows although some would be rejected
    #[arg(long)]
    allow_partial: bool,
    /// Names this run, such as rent-2027-02. Each row is paid once under each name
    #[arg(long, value_name = "NAME", conflicts_with = "repeat")]
    key: Option<IdempotencyKey>,
    /// Pay all rows although they were paid before. An interrupted repeat is resumed instead
    #[arg(long)]
    repeat: bool,
    /// Leave out every row that equals a paid one, and pay all others, where that is in doubt
    #[arg(long, conflicts_with = "repeat")]
    skip_paid: bool,
    /// A journal that release 1 wrote for these rows [default: CSV.journal]
    #[arg(long, value_name = "DIR")]
    journal: Option<PathBuf>,
    /// Requests of up to 1,024 rows in flight. Above 1, rows may execute out of file order
    /// [default: 32 for a large file whose debits are all covered by the current balances, else 1]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    concurrency: Option<u16>,
    /// With --cluster, the member that signs [default: the owner of the first row's `from`]
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// Stop if one request has no final status after this long
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    retention: RetentionArguments,
}

/// Sends the unpaid rows of one run.
struct RunSender<'a> {
    submitter: &'a Submitter,
    earlier: &'a EarlierRuns,
    run: Run,
    timeout: Duration,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let files = self.outputs.create_files()?;
        let rows = self.read_rows()?;
        let payments = collect_payments(&rows, self.get_scope());
        let signer =
            session.load_debit_signer(self.member, rows[0].transfer.from, self.timeout).await?;
        let (member, client) = (signer.member(), session.get_member_client(signer.member())?);
        let JournalRecords { runs: mut earlier, latencies_us, interrupted_run } =
            self.read_journals(&session, &client, member, &payments).await?;

        let config = self.retention.create_config(Lane::Rows, DEFAULT_EXPIRY.min(self.timeout / 2));
        let CommandSubmitter { submitter, .. } =
            &CommandSubmitter::start(&session, &signer, config)?;
        let height = submitter.synchronize_cache(self.timeout).await?;
        earlier.read_cache(submitter.cache(), &payments)?;
        let repeats = PendingCommands::new(
            &session,
            &(member, describe_first_run(&payments, self.get_scope())),
        );
        let (mut pending_file, pending_run) = repeats.claim_file(|_: &Run| true)?.unzip();
        let run = match pending_run.or(interrupted_run) {
            Some(run) => run,
            None => self.select_run(&earlier, &payments, height).map_err(|ambiguity| {
                let line_number = rows[ambiguity.get_row_index()].line_number;
                let path = self.transfers.display();
                InputError(format!("{path}: line {line_number}: {ambiguity}. Nothing was paid now"))
            })?,
        };

        let unpaid = payments.iter().filter(|payment| !earlier.is_paid(payment, run)).collect_vec();
        self.check_history(submitter, unpaid.is_empty())?;
        let prediction = predict_outcomes(&client, member, &unpaid, self.timeout).await?;
        // A row that would only be rejected again keeps its first rejection.
        let due = unpaid.into_iter().zip(&prediction.outcomes).filter(|(payment, outcomes)| {
            earlier.get_record(payment, run).is_none_or(|record| record.outcomes != **outcomes)
        });
        let due = due.collect_vec();
        let (row_count, mut report) = (rows.len(), Report::new(rows, self.dry_run));
        for payment in &payments {
            if let Some(record) = earlier.get_record(payment, run) {
                let latency_us = latencies_us.get(&record.request_id).copied().unwrap_or(0);
                report.set_record(payment, record, true, latency_us);
            }
        }
        due.iter().for_each(|(payment, outcomes)| report.set_prediction(payment, outcomes));
        let is_partial =
            !due.iter().map(|(_, outcomes)| outcomes[0] == Outcome::Applied).all_equal();
        let is_stopped = is_partial && !self.allow_partial;
        if !self.dry_run && !is_stopped {
            if pending_file.is_none() && run.repeat_height.is_some() {
                pending_file = repeats.create_file(&run);
            }
            let requests = split_into_requests(due.iter().map(|(payment, _)| *payment));
            let concurrency = self.select_concurrency(requests.len(), &prediction);
            let sender = RunSender { submitter, earlier: &earlier, run, timeout: self.timeout };
            sender.send_requests(&requests, concurrency, &mut report).await?;
        }

        let failure_count = report.publish(&self.transfers, files, client.get_verified_height());
        if self.dry_run {
            ensure!(failure_count == 0, "{failure_count} of {row_count} rows would not apply");
            return Ok(());
        }
        ensure!(
            !is_stopped,
            "nothing was paid now, because some rows would be rejected. Correct them and submit \
             the whole file again, or give --allow-partial to pay the others"
        );
        let failure = format!("{failure_count} of {row_count} rows have no `applied` receipt");
        if report.has_status(RowStatus::Expired) {
            bail!("{failure}: a request expired; {}", advise_on_expiry(&client).await);
        }
        ensure!(
            !report.has_status(RowStatus::Unknown),
            "{failure}. Run the same command again to continue; no row executes twice"
        );
        remove_pending_file(pending_file);
        ensure!(
            failure_count == 0,
            "{failure}. Correct them and submit the file again; paid rows are skipped"
        );
        Ok(())
    }

    fn get_scope(&self) -> Option<Prefix> {
        self.key.as_ref().map(|key| get_prefix(key.compute_digest()))
    }

    fn read_rows(&self) -> Result<Vec<PaymentRow>, InputError> {
        let (rows, path) = (read_payments(&self.transfers)?, self.transfers.display());
        check_links(&rows).blame_input(&path)?;
        let (count, total) = (rows.len(), sum_amounts(&rows));
        let expected_count = self.expect_rows.unwrap_or(count);
        ensure_input!(
            count == expected_count,
            "{path} has {count} rows, but --expect-rows is {expected_count}"
        );
        let expected_total = self.expect_total.unwrap_or(total);
        ensure_input!(
            total == expected_total,
            "the amounts in {path} sum to {total}, but --expect-total is {expected_total}"
        );
        Ok(rows)
    }

    async fn read_journals(
        &self,
        session: &Session,
        client: &Client,
        member: MemberIndex,
        payments: &[Payment],
    ) -> anyhow::Result<JournalRecords> {
        if self.key.is_some() {
            return Ok(JournalRecords::default());
        }
        let default_path =
            self.transfers.canonicalize().map(|it| it.with_added_extension("journal"));
        let (timeout, is_dry_run, is_repeat) = (self.timeout, self.dry_run, self.repeat);
        let reader = JournalReader { client, member, payments, timeout, is_dry_run, is_repeat };
        let registry = session.state_directory.join("submitted");
        reader.read_journals(self.journal.clone().or(default_path.ok()), &registry).await
    }

    fn select_run(
        &self,
        earlier: &EarlierRuns,
        payments: &[Payment],
        height: Height,
    ) -> Result<Run, Ambiguity> {
        if self.repeat {
            return earlier.select_repeat(payments, height);
        }
        let run = earlier.select_run(payments, describe_first_run(payments, self.get_scope()));
        if !self.skip_paid {
            earlier.check_similar_rows(payments, run)?;
            earlier.check_overlap(payments, run)?;
        }
        Ok(run)
    }

    fn check_history(&self, submitter: &Submitter, is_all_paid: bool) -> anyhow::Result<()> {
        let has_gap = submitter.get_status().gap_end_ms.is_some();
        ensure!(
            !has_gap || is_all_paid || self.retention.ignore_pruned_keys,
            "nothing was paid now: the validators have pruned rows that this member submitted \
             within the key retention, so rows of this file may be paid. Check an archive, and \
             then give --ignore-pruned-keys"
        );
        Ok(())
    }

    fn select_concurrency(&self, request_count: usize, prediction: &Prediction) -> usize {
        if self.concurrency.is_some() || request_count <= MAX_SEQUENTIAL_REQUESTS {
            return self.concurrency.map_or(1, usize::from);
        }
        let Some(account) = prediction.uncovered_account else { return UNORDERED_CONCURRENCY };
        tracing::info!(
            "the debits of account {account} exceed its balance, so the order of the rows matters; \
             sending one request at a time"
        );
        1
    }
}

impl RunSender<'_> {
    async fn send_requests(
        &self,
        requests: &[Vec<&Payment>],
        concurrency: usize,
        report: &mut Report,
    ) -> anyhow::Result<()> {
        let progress = create_progress_bar(requests.iter().flatten().map(|it| it.rows.len()).sum());
        // After a request without a receipt, later ones are not signed: they may depend on it.
        let is_stopped = Cell::new(false);
        let sends = requests.iter().take_while(|_| !is_stopped.get()).map(async |payments| {
            let start = Instant::now();
            let submissions = payments.iter().map(|payment| self.create_submission(payment));
            let result = self.submitter.submit_request(submissions.collect(), self.timeout).await;
            (payments, result, start.elapsed().as_micros() as u64)
        });
        let mut results = stream::iter(sends).buffered(concurrency);
        while let Some((payments, result, latency_us)) = results.next().await {
            let (resolutions, request_ids) = result?;
            for (payment, resolution) in payments.iter().zip(resolutions) {
                progress.inc(payment.rows.len() as u64);
                if let Some(Resolution::Saved(record)) = resolution {
                    let is_saved_earlier = !request_ids.contains(&record.request_id);
                    report.set_record(payment, &record, is_saved_earlier, latency_us);
                } else {
                    let is_expired = resolution == Some(Resolution::Expired);
                    report.set_status(
                        payment,
                        if is_expired { RowStatus::Expired } else { RowStatus::Unknown },
                    );
                    is_stopped.set(true);
                }
            }
        }
        progress.finish_and_clear();
        Ok(())
    }

    /// Any use of the key after the one that this run has seen counts as this run's.
    fn create_submission(&self, payment: &Payment) -> Submission {
        let record = self.earlier.records.get(&payment.key);
        let first_height = record.map_or(Height(0), |record| record.height.next());
        Submission::for_run(payment.key, payment.call.clone(), self.run, first_height)
    }
}
