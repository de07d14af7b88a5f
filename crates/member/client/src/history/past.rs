//! Past heights: finding them by time or date, and reading their balances.

use silverbrook_api::{AccountRecord, Certified, Problem, StatementQuery, TimeQuery, paths};
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{AccountId, FinalityCertificate, Height};

use super::{HistoryReader, LedgerPoint, Period, append_query};
use crate::failover::{LastError, Schedule};
use crate::read::verify_table;
use crate::transport::MAX_SMALL_BODY_BYTES;
use crate::{Client, ClientError, ProofError, VerifiedAccountTable, get_unix_time_ms};

/// The heights of a [`Period`], both inclusive.
#[derive(Clone, Copy, Debug)]
pub struct PeriodHeights {
    /// 0 for a period from genesis.
    pub first: Height,
    pub last: Height,
    /// False if the period has no end or has not ended, so that `last` is the latest height.
    pub is_final: bool,
}

enum TimeSearch {
    Final(Height),
    /// The point is not reached. `latest` is a height that precedes it.
    NotEnded {
        latest: Height,
        refusal: Problem,
    },
}

impl HistoryReader {
    /// Does not check that a `LedgerPoint::Height` is finalized. The result for a time is final: it
    /// rests on a height with a later timestamp, so a time in the future is refused.
    pub async fn find_height(&self, point: LedgerPoint) -> Result<Height, ClientError> {
        match self.search_height(point).await? {
            TimeSearch::Final(height) => Ok(height),
            TimeSearch::NotEnded { refusal, .. } => Err(ClientError::Refused(refusal)),
        }
    }

    async fn search_height(&self, point: LedgerPoint) -> Result<TimeSearch, ClientError> {
        let time_ms = match point {
            LedgerPoint::Height(height) => return Ok(TimeSearch::Final(height)),
            LedgerPoint::Time(time_ms) => time_ms,
            LedgerPoint::Latest => return self.read_height().await.map(TimeSearch::Final),
        };
        let latest = self.client.get_certificate(Height(0), self.timeout).await?.statement;
        if self.client.compute_ordered_ms(&latest) <= time_ms
            && let Err(refusal) = (TimeQuery { time_ms }).check_elapsed(get_unix_time_ms())
        {
            return Ok(TimeSearch::NotEnded { latest: latest.height, refusal });
        }
        let call = move |client: Client, validator| async move {
            let time_ms = client.epochs().get_clock().to_timestamp_ms(time_ms);
            let path = append_query(paths::HEIGHTS, &TimeQuery { time_ms });
            let read = client.get_endpoint(validator).get_borsh(&path, MAX_SMALL_BODY_BYTES);
            let [last, next]: [FinalityCertificate; 2] = read.await?;
            let last = client.verify_certificate(last).await?.statement;
            let next = client.verify_certificate(next).await?.statement;
            // The certificates may have shown a later epoch.
            let clock = client.epochs().get_clock();
            if next.height != last.height.next()
                || !point.includes(&last, &clock)
                || point.includes(&next, &clock)
            {
                return Err(ProofError::OtherHeight(last.height).into());
            }
            Ok(Some((last.height, next)))
        };
        let (client, schedule) = (&self.client, Schedule::new(self.timeout, MIN_HEDGE_DELAY));
        loop {
            let epoch = client.epochs().get_latest().epoch();
            let (height, next) =
                client.call_with_failover(schedule, &LastError::default(), call).await?;
            // A seal that the client lacks may have repaired a ledger time that ran ahead.
            if client.compute_ordered_ms(&next) > get_unix_time_ms() + MAX_CLOCK_DRIFT_MS {
                client.confirm_latest_epoch().await?;
            }
            if client.epochs().get_latest().epoch() == epoch {
                return Ok(TimeSearch::Final(height));
            }
        }
    }

    /// A period that has not begun is refused.
    pub async fn find_heights(&self, period: Period) -> Result<PeriodHeights, ClientError> {
        let first = match self.find_height(period.after).await? {
            Height(0) => Height(0),
            after => after.next(),
        };
        let (last, is_final) = match self.search_height(period.last).await? {
            // A second read of the latest height could be past the end of `period`.
            TimeSearch::NotEnded { latest, .. } => (latest, false),
            TimeSearch::Final(last) => (last, period.last != LedgerPoint::Latest),
        };
        Ok(PeriodHeights { first, last, is_final })
    }

    /// Reads every account at `point`, and checks them against that height's certified state root.
    pub async fn read_accounts(
        &self,
        point: LedgerPoint,
    ) -> Result<VerifiedAccountTable, ClientError> {
        if point == LedgerPoint::Latest {
            return self.client.get_all_accounts(Height(0), self.timeout).await;
        }
        let height = self.find_height(point).await?;
        self.require_height(height, Some(self.timeout.as_millis() as u64)).await?;
        let call = move |client: Client, validator| async move {
            let path = paths::format_past_accounts(height);
            let Certified { certificate, value } = client
                .fetch_certified(validator, (&path, None), Client::get_max_table_bytes)
                .await?;
            if certificate.statement.height != height {
                return Err(ProofError::OtherHeight(certificate.statement.height).into());
            }
            Ok(Some(verify_table(value, client.verify_certificate(certificate).await?).await?))
        };
        let schedule = self.client.create_table_schedule(self.timeout);
        let schedule = self.client.select_source(schedule, height).await?;
        self.client.call_with_failover(schedule, &LastError::default(), call).await
    }

    /// The balance is 0 before the account was opened. It rests on what a statement does.
    pub async fn read_past_account(
        &self,
        account: AccountId,
        point: LedgerPoint,
    ) -> Result<AccountRecord, ClientError> {
        let height = self.find_height(point).await?;
        let (from_height, to_height) = (Some(height.next()), Some(height));
        let query = StatementQuery { from_height, to_height, ..StatementQuery::default() };
        let page = self.read_statement(account, query).await?;
        Ok(AccountRecord { account, owner: page.owner, balance: page.closing_balance, height })
    }
}
