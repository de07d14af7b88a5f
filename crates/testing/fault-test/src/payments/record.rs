//! What the clients of a payments run sent and got, and what the ledger holds. Times are
//! milliseconds from the start of the run.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::ops::RangeInclusive;
use std::path::Path;

use serde::{Deserialize, Serialize};
use silverbrook_api::write_rows;
use silverbrook_types::{AccountId, Amount, Height, MemberIndex, ValidatorIndex};

pub const APPLIED: &str = "applied";
/// More than the supply, so a transfer of it is rejected.
pub const OVERDRAFT: Amount = Amount(1 << 48);
/// Of each limited token. Its calls ask for about twice as much.
pub const DAILY_LIMIT: u64 = 400;

#[derive(Default)]
pub struct PaymentRecord {
    /// The Unix time of the start of the run.
    pub start_unix_ms: u64,
    pub initial_balances: Vec<u64>,
    pub payments: Vec<Payment>,
    /// By payment index.
    pub constraints: BTreeMap<usize, Constraint>,
    /// The end of the first UTC day, when daily limits start again.
    pub midnight_ms: Option<u64>,
    pub calls: Vec<Call>,
    pub balance_reads: Vec<BalanceRead>,
    /// The highest height of a reported result or balance.
    pub saved_height: Height,
    /// By member. Member `i` owns each account whose id is `i` modulo their number.
    pub feeds: BTreeMap<MemberIndex, Feed>,
    pub statements: Vec<Statement>,
    /// Every transfer in ledger order, from archives that were exported between the faults.
    pub ledger: Vec<LedgerEntry>,
    pub final_balances: Vec<Balances>,
    pub history_copies: Vec<HistoryCopy>,
    pub pruning: Option<Pruning>,
    pub fault_counts: BTreeMap<String, usize>,
    /// Waits that timed out, and processes that failed by themselves.
    pub failures: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Transfer {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub reference: Amount,
}

/// Transfers that a member intends to pay once, however many calls that takes.
#[derive(Clone, Debug)]
pub struct Payment {
    pub member: MemberIndex,
    /// The interface that is called first.
    pub interface: Interface,
    pub key: Option<String>,
    pub transfers: Vec<Transfer>,
    pub created_ms: u64,
}

/// Why a gateway may refuse a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Constraint {
    /// It is sent with the limited token of this index.
    DailyLimit(usize),
    /// The payment at this index has the same key.
    SharedKey(usize),
    /// Every call has this deadline, as a Unix time.
    Deadline(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Conflict,
    LimitExceeded,
    DeadlinePassed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interface {
    /// With the index among the member's gateways.
    Post(usize),
    Lookup(usize),
    Transfer,
    Submit,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub payment_index: usize,
    pub interface: Interface,
    pub start_ms: u64,
    pub end_ms: u64,
    pub response: Response,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// One result for each transfer.
    Saved(Vec<SavedTransfer>),
    /// A claim that the payment is not in the ledger, with its error code or status.
    Unpaid(String),
    /// A claim that the payment never executes.
    Refused(Refusal),
    /// A refusal, because the history that could hold the key is pruned.
    Pruned,
    /// No claim either way, with its error code or status.
    Pending(String),
    /// The connection failed, or the process was killed.
    Interrupted,
    /// A response that the documentation does not allow for this call.
    Unexpected(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedTransfer {
    pub status: String,
    pub height: Height,
    pub index: u32,
}

/// A line of an archive's transfers, a feed or a statement.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct LedgerEntry {
    pub height: Height,
    pub index: u32,
    /// A Unix time.
    pub timestamp_ms: u64,
    pub member: MemberIndex,
    pub status: String,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub reference: Amount,
}

#[derive(Default)]
pub struct Feed {
    pub entries: Vec<LedgerEntry>,
    /// The highest height at which the feed reported that it had caught up.
    pub complete_height: Height,
}

#[derive(Deserialize)]
pub struct Statement {
    pub account: AccountId,
    pub from_height: Height,
    pub to_height: Height,
    pub opening_balance: Amount,
    pub closing_balance: Amount,
    #[serde(skip)]
    pub lines: Vec<LedgerEntry>,
}

/// A gateway's response to a read of the latest balance, without `min_height`.
#[derive(Debug, Deserialize)]
pub struct BalanceRead {
    pub account: AccountId,
    pub balance: Amount,
    pub height: Height,
    #[serde(skip)]
    pub start_ms: u64,
    #[serde(skip)]
    pub end_ms: u64,
}

pub struct Balances {
    pub validator: ValidatorIndex,
    pub height: Height,
    pub balances: Vec<u64>,
}

/// The result of exporting the heights that a validator or a backup must hold.
pub struct HistoryCopy {
    pub source: String,
    pub heights: RangeInclusive<Height>,
    pub entries: Result<Vec<LedgerEntry>, String>,
}

#[derive(Clone, Copy)]
pub struct Pruning {
    pub start_ms: u64,
    /// The last height that the validators were told to prune.
    pub last_height: Height,
    /// The heights that every validator reported as pruned.
    pub pruned_height_count: u64,
}

impl PaymentRecord {
    /// Returns the payment's index.
    pub fn add_payment(&mut self, payment: Payment) -> usize {
        self.payments.push(payment);
        self.payments.len() - 1
    }

    pub fn add_call(&mut self, call: Call) {
        if let Response::Saved(results) = &call.response {
            self.saved_height =
                results.iter().map(|result| result.height).fold(self.saved_height, Ord::max);
        }
        self.calls.push(call);
    }

    pub fn add_balance_read(&mut self, read: BalanceRead) {
        self.saved_height = self.saved_height.max(read.height);
        self.balance_reads.push(read);
    }

    /// The latest keyed payment of `member` that a command can repeat.
    pub fn find_repeatable_payment(&self, member: MemberIndex) -> Option<usize> {
        self.payments.iter().enumerate().rposition(|(index, payment)| {
            payment.member == member
                && payment.key.is_some()
                && payment.transfers.len() == 1
                && !self.constraints.contains_key(&index)
        })
    }

    pub fn count_gateway_keys(&self) -> usize {
        self.payments
            .iter()
            .filter(|payment| matches!(payment.interface, Interface::Post(_)))
            .count()
    }

    /// The ledger's entries at `heights`.
    pub fn get_entries(&self, heights: RangeInclusive<Height>) -> &[LedgerEntry] {
        let entries =
            &self.ledger[self.ledger.partition_point(|entry| entry.height < *heights.start())..];
        &entries[..entries.partition_point(|entry| entry.height <= *heights.end())]
    }

    pub fn write_calls(&self, path: &Path) -> anyhow::Result<()> {
        let rows = self.calls.iter().map(|call| {
            let Payment { member, key, transfers, .. } = &self.payments[call.payment_index];
            let (interface, response) =
                (format!("{:?}", call.interface), call.response.to_string());
            (
                call.payment_index,
                member,
                key,
                transfers[0].reference,
                interface,
                call.start_ms,
                call.end_ms,
                response,
            )
        });
        let header = [
            "payment",
            "member",
            "key",
            "reference",
            "interface",
            "start_ms",
            "end_ms",
            "response",
        ];
        Ok(write_rows(File::create(path)?, &header, rows)?)
    }
}

impl Interface {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Post(_) => "gateway",
            Self::Lookup(_) => "lookup",
            Self::Transfer => "transfer",
            Self::Submit => "submit",
        }
    }
}

impl Response {
    /// Whether a client stops retrying.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Saved(_) | Self::Refused(_) | Self::Pruned | Self::Unexpected(_))
    }

    pub fn is_saved(&self) -> bool {
        matches!(self, Self::Saved(_))
    }

    pub fn get_name(&self) -> &str {
        match self {
            Self::Saved(_) => "saved",
            Self::Unpaid(name) | Self::Pending(name) => name,
            Self::Refused(Refusal::Conflict) => "request_conflict",
            Self::Refused(Refusal::LimitExceeded) => "limit_exceeded",
            Self::Refused(Refusal::DeadlinePassed) => "deadline_passed",
            Self::Pruned => "history_pruned",
            Self::Interrupted => "interrupted",
            Self::Unexpected(_) => "unexpected",
        }
    }
}

impl fmt::Display for Response {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())?;
        match self {
            Self::Saved(results) => results.iter().try_for_each(|result| {
                write!(formatter, " {} at {}-{}", result.status, result.height, result.index)
            }),
            Self::Unexpected(detail) => write!(formatter, " {detail}"),
            _ => Ok(()),
        }
    }
}

impl LedgerEntry {
    pub fn get_transfer(&self) -> Transfer {
        Transfer { from: self.from, to: self.to, amount: self.amount, reference: self.reference }
    }

    pub fn get_position(&self) -> (Height, u32) {
        (self.height, self.index)
    }

    pub fn is_applied(&self) -> bool {
        self.status == APPLIED
    }
}
