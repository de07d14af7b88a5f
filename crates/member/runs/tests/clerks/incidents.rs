//! Steps of the model that take several commands in a certain order.

use std::time::Duration;

use itertools::Itertools;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use silverbrook_runs::{Intent, create_call_guard};

use crate::commands::Exit;
use crate::job::{Job, Row, format_cyrillic};
use crate::ledger::{DAY, PAYEES, SMALL_ACCOUNT};
use crate::office::{Office, PRUNING_FLAG, create_call, create_index};
use crate::{Check, ensure};

impl Office {
    /// A scheduler repeats the job's first file, whose typing errors may have been corrected since.
    pub async fn repeat_first_file(&mut self, job_index: usize) -> Check<()> {
        let job = &self.jobs[job_index];
        let (Some(text), Some(name)) = (job.first_file.clone(), job.run.clone()) else {
            return Ok(());
        };
        self.count_event("repeated job");
        let flags = format!("--key={name} --skip-paid --allow-partial");
        self.submit_text(job_index, &text, &flags).await.map(drop)
    }

    /// Equal invoices of one payee are due in two parts. Each file has all that are due so far, in any
    /// order, and the last one has lost some references.
    pub async fn pay_invoice_series(&mut self) -> Check<()> {
        let (job_index, mut row) = self.add_invoice().await?;
        let is_cyrillic = self.rng.random();
        let mut rows = Vec::new();
        for part in 0..3 {
            if part < 2 {
                for _ in 0..self.rng.random_range(1..8) {
                    row.reference = match is_cyrillic {
                        true => format!("{}-{job_index}", format_cyrillic(rows.len() as u64)),
                        false => format!("S{job_index}N{}", rows.len()),
                    };
                    rows.push(row.clone());
                }
                self.jobs[job_index].rows.clone_from(&rows);
            } else {
                let emptied = rows.iter_mut().filter(|_| self.rng.random_bool(0.3));
                emptied.for_each(|row| row.reference.clear());
            }
            rows.shuffle(&mut self.rng);
            let text = Job { rows: rows.clone(), ..Job::default() }.format_file(&mut self.rng, 0.0);
            let flags = format!("--key=series-{job_index}-{part} --skip-paid {PRUNING_FLAG}");
            match self.submit_text(job_index, &text, &flags).await? {
                Exit::Expired(_) => return Ok(()),
                exit => ensure!(matches!(exit, Exit::Success), "needless refusal: job {job_index}"),
            }
        }
        self.count_event("invoice series");
        Ok(())
    }

    /// A gateway pays an invoice while its run, which lacks the funds for it, pays other rows.
    pub async fn pay_key_during_run(&mut self) -> Check<()> {
        let (job_index, mut row) = self.add_invoice().await?;
        row.credit.1 += self.ledger.get_balance(SMALL_ACCOUNT).max(1 << 30);
        let other = Row { credit: (row.credit.0, row.credit.1 + (1 << 40)), ..Row::default() };
        let job = &mut self.jobs[job_index];
        job.rows = vec![Row { from: SMALL_ACCOUNT, is_paid_outside: true, ..row.clone() }, other];
        let text = job.format_file(&mut self.rng, 0.0);
        let command_index = self.add_command(None, None);
        let (gateway, delay_ms) =
            (self.ledger.connect_command(command_index), self.rng.random_range(0..1500));
        let payment = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            gateway.execute_call(create_call(&row));
        };
        let flags = format!("--allow-partial {PRUNING_FLAG}");
        tokio::join!(self.submit_text(job_index, &text, &flags), payment).0?;
        let Some(file) = self.jobs[job_index].rejected_files.pop() else { return Ok(()) };
        let funds = Row { credit: (SMALL_ACCOUNT, row.credit.1), ..Row::default() };
        self.drain_mempool().await?;
        self.pay_through_gateway(None, &funds);
        self.submit_text(job_index, &file.text, PRUNING_FLAG).await?;
        self.pay_through_gateway(
            None,
            &Row { from: SMALL_ACCOUNT, credit: (0, row.credit.1), ..funds },
        );
        self.count_event("key during a run");
        Ok(())
    }

    /// `transfer --key` and a file pay one invoice at the same time.
    pub async fn race_key_with_run(&mut self) -> Check<()> {
        let (job_index, row) = self.add_invoice().await?;
        let text = self.jobs[job_index].format_file(&mut self.rng, 0.3);
        let command_index = self.add_command(Some(job_index), None);
        let (ledger, call) = (self.ledger.connect_command(command_index), create_call(&row));
        let checked = self.hosts[0].synchronize_payments(&ledger).await.unwrap();
        let guard = create_call_guard(&create_index(), &call, Some(checked.height), 0).unwrap();
        let delay = Duration::from_millis(self.rng.random_range(0..1000));
        let payment = async {
            tokio::time::sleep(delay).await;
            ledger.send_guarded_call(call, &guard).await
        };
        let (exit, is_keyed) =
            tokio::join!(self.submit_text(job_index, &text, PRUNING_FLAG), payment);
        exit?;
        self.drain_mempool().await?;
        if is_keyed {
            self.jobs[job_index] =
                Job { rows: vec![Row { is_paid_outside: true, ..row }], ..Job::default() };
        }
        self.count_event("key in a race");
        Ok(())
    }

    /// The funds cover one of two equal rows. The other is then submitted alone: under its id, and as the
    /// file of rejected rows.
    pub async fn pay_equal_rows(&mut self) -> Check<()> {
        let (job_index, mut row) = self.add_invoice().await?;
        row.credit.1 += self.ledger.get_balance(SMALL_ACCOUNT).max(1 << 30);
        let has_ids = self.rng.random();
        let rows = [1, 2].map(|number| {
            let id = if has_ids { format!("0{}000{number}", self.serial) } else { String::new() };
            Row { from: SMALL_ACCOUNT, id, ..row.clone() }
        });
        self.jobs[job_index].rows = rows.to_vec();
        let flags = format!("--key=equal-{job_index} --allow-partial {PRUNING_FLAG}");
        for rows in [&rows[..], &rows[1..]].into_iter().take(if has_ids { 2 } else { 1 }) {
            self.fund_account(row.credit.1);
            let text =
                Job { rows: rows.to_vec(), ..Job::default() }.format_file(&mut self.rng, 0.0);
            if let Exit::Expired(_) = self.submit_text(job_index, &text, &flags).await? {
                return Ok(());
            }
        }
        let Some(file) = self.jobs[job_index].rejected_files.pop() else { return Ok(()) };
        self.fund_account(row.credit.1);
        self.count_event("equal rows");
        let submit =
            self.prepare_submit(job_index, 0, &file.text, PRUNING_FLAG, Some(file.expected));
        self.run_submits(&[submit]).await.map(drop)
    }

    /// A gateway has paid one invoice of a job, and an earlier instalment of another. Other steps need
    /// several coincidences for that.
    pub async fn finish_mixed_job(&mut self) -> Check<()> {
        let (job_index, paid) = self.add_invoice().await?;
        let (credit, reference) = ((paid.credit.0, 1 << 41), format!("Instalment {job_index}"));
        let instalment = Row { credit, reference, ..Row::default() };
        self.pay_through_gateway(None, &paid);
        self.pay_through_gateway(None, &instalment);
        self.jobs[job_index].rows = vec![
            Row { credit: (credit.0, credit.1 + self.serial), ..instalment },
            Row { is_paid_outside: true, ..paid },
        ];
        self.finish_job(job_index).await
    }

    /// `transfer` expires, a file pays its invoice, and the command is repeated.
    pub async fn repeat_expired_transfer(&mut self) -> Check<()> {
        let (job_index, row) = self.add_invoice().await?;
        let intent = Intent { earliest_payment_ms: u64::MAX, ..Intent::default() };
        self.ledger.stall_ordering(Duration::from_secs(30));
        self.run_transfer(job_index, &create_call(&row), intent.clone(), DAY).await?;
        let text = self.jobs[job_index].format_file(&mut self.rng, 0.3);
        self.submit_text(job_index, &text, PRUNING_FLAG).await?;
        self.count_event("expired transfer");
        self.run_transfer(job_index, &create_call(&row), intent, DAY).await.map(drop)
    }

    /// Release 1, which stored each reference as a number, has paid an invoice that a file lists again.
    pub async fn start_with_release_1(&mut self) -> Check<()> {
        let (job_index, row) = self.add_invoice().await?;
        self.pay_through_gateway(None, &Row { reference: "4712".to_owned(), ..row.clone() });
        self.ledger.upgrade_from_release_1();
        let reference = ["0004712", "4712.00", "47-12"].choose(&mut self.rng).unwrap().to_string();
        self.jobs[job_index].rows = vec![Row { reference, is_paid_outside: true, ..row }];
        let text = self.jobs[job_index].format_file(&mut self.rng, 0.3);
        self.count_event("ledger of release 1");
        self.submit_text(job_index, &text, "").await.map(drop)
    }

    /// Adds a job with one row that resembles no other.
    async fn add_invoice(&mut self) -> Check<(usize, Row)> {
        self.drain_mempool().await?;
        self.serial += 1;
        let (credit, reference) =
            ((self.rng.random_range(PAYEES), self.serial), format!("INV-{}-77", self.serial));
        let row = Row { credit, reference, ..Row::default() };
        self.jobs.push(Job { rows: vec![row.clone()], ..Job::default() });
        Ok((self.jobs.len() - 1, row))
    }

    async fn submit_text(&mut self, job_index: usize, text: &str, flags: &str) -> Check<Exit> {
        let host_index = self.draw_host();
        let submit = self.prepare_submit(job_index, host_index, text, flags, None);
        Ok(self.run_submits(&[submit]).await?.into_iter().exactly_one().unwrap())
    }
}
