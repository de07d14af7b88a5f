//! What a clerk means to pay, and the files in which that reaches `submit`.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::ledger::{PAYEES, SMALL_ACCOUNT};

/// Added to a payee, this gives an account that does not exist.
const TYPO_OFFSET: u32 = 1000;
/// The payees, amounts and references that recur in different jobs.
const RECURRING_ROWS: [(u32, u64, &str); 4] =
    [(3, 12, "Grid fee"), (4, 8, "Meter rent"), (5, 5, ""), (3, 7, "0004711")];
/// These recur too, but always with an id that tells them apart.
const IDENTIFIED_ROWS: [(u32, u64, &str); 2] = [(6, 9, ""), (7, 11, "Lease")];

/// A payee and an amount.
pub type Credit = (u32, u64);
/// A multiset.
pub type Credits = BTreeMap<Credit, usize>;

/// A list of payments, each of which is due once.
#[derive(Default)]
pub struct Job {
    pub rows: Vec<Row>,
    /// What the ledger has applied for the job's commands.
    pub paid: Credits,
    /// The run that paid its last row.
    pub run: Option<String>,
    /// Whether another run paid an earlier one.
    pub has_other_runs: bool,
    pub rejected_files: Vec<RejectedFile>,
    /// With its typing errors, while it has all rows of the job and resembles no other job.
    pub first_file: Option<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Row {
    pub from: u32,
    pub credit: Credit,
    pub reference: String,
    pub id: String,
    pub is_linked: bool,
    pub has_typo: bool,
    /// `transfer` or a gateway has paid it.
    pub is_paid_outside: bool,
}

#[derive(Clone)]
pub struct RejectedFile {
    /// With every typo corrected.
    pub text: String,
    /// What the job has paid at least, once this file is paid.
    pub expected: Credits,
}

impl Job {
    /// `serial` numbers the amounts and references that no other job has.
    pub fn draw_rows(rng: &mut StdRng, serial: &mut u64) -> Self {
        let mut rows = Vec::new();
        let id_prefix = ["", "", "", "T-", "00", "наем-"][rng.random_range(0..6)];
        let identified: &[_] = if id_prefix.is_empty() { &[] } else { &IDENTIFIED_ROWS };
        for recurring in [&RECURRING_ROWS, identified] {
            if rng.random_bool(0.5) {
                let drawn = recurring.iter().filter(|_| rng.random_bool(0.8));
                rows.extend(drawn.map(|&(to, amount, reference)| Row {
                    credit: (to, amount),
                    reference: reference.to_owned(),
                    ..Row::default()
                }));
            }
        }
        let is_large = rng.random_bool(0.03);
        let new_count =
            if is_large { 2_200 } else { rng.random_range(usize::from(rows.is_empty())..5) };
        for _ in 0..new_count {
            *serial += 1;
            let reference = match rng.random_range(0..9) {
                0 => String::new(),
                1 => format!("{serial}.10"),
                2 => format!("+49{serial}"),
                3 => format!("{serial}-01"),
                4 => format!("März {serial}"),
                5 => format!("{}-17", format_cyrillic(*serial)),
                6 => format!("INV-{serial}-77"),
                _ => format!("INV-{serial}"),
            };
            let from = if !is_large && rng.random_bool(0.15) { SMALL_ACCOUNT } else { 0 };
            let credit = (rng.random_range(PAYEES), *serial);
            let has_typo = !is_large && rng.random_bool(0.15);
            let row = Row { from, credit, reference, has_typo, ..Row::default() };
            rows.extend(std::iter::repeat_n(row, if rng.random_bool(0.25) { 2 } else { 1 }));
        }
        let row_count = rows.len();
        for (index, row) in rows.iter_mut().enumerate() {
            *serial += 1;
            row.is_linked = index + 1 < row_count && rng.random_bool(0.1);
            row.id = match id_prefix {
                "" => String::new(),
                "наем-" => format!("{id_prefix}{}-2027", format_cyrillic(*serial)),
                _ => format!("{id_prefix}{serial}"),
            };
        }
        let job = Self { rows, ..Self::default() };
        Self { first_file: (!job.has_recurring_rows()).then(|| job.format_file(rng, 0.0)), ..job }
    }

    pub fn has_recurring_rows(&self) -> bool {
        self.rows.iter().any(|row| is_recurring(row.credit))
    }

    /// What the job's own commands must pay in all.
    pub fn list_due_credits(&self) -> Credits {
        let due = self.rows.iter().filter(|row| !row.is_paid_outside);
        due.map(|row| row.credit).counts().into_iter().collect()
    }

    /// The count and the total of the rows that are still to pay.
    pub fn sum_unpaid_rows(&self) -> (usize, u128) {
        let ((due_count, due_amount), (paid_count, paid_amount)) =
            (sum_credits(&self.list_due_credits()), sum_credits(&self.paid));
        (due_count - paid_count, due_amount - paid_amount)
    }

    pub fn remove_rows_paid_outside(&mut self) {
        self.rows.retain(|row| !row.is_paid_outside);
        self.rejected_files.clear();
        self.first_file = None;
    }

    /// Leaves the unpaid rows, as a job that has no run yet.
    pub fn remove_paid_rows(&mut self) {
        self.remove_rows_paid_outside();
        let mut paid = std::mem::take(&mut self.paid);
        self.rows.retain_mut(|row| {
            row.is_linked = false;
            let count = paid.get_mut(&row.credit).filter(|count| **count > 0);
            count.map(|count| *count -= 1).is_none()
        });
        (self.run, self.has_other_runs) = (None, false);
    }

    /// The whole file. Each alteration has the probability `alteration_rate`.
    pub fn format_file(&self, rng: &mut StdRng, alteration_rate: f64) -> String {
        let [is_shuffled, is_resaved, is_compact, has_other_payer, renames_column, has_semicolons] =
            std::array::from_fn(|_| rng.random_bool(alteration_rate));
        let mut groups = self.rows.split_inclusive(|row| !row.is_linked).collect_vec();
        if is_shuffled {
            groups.shuffle(rng);
        }
        let lines = groups.into_iter().flatten().map(|row| {
            let from = if has_other_payer && row.from == 0 { 1 } else { row.from };
            let to = row.credit.0 + if row.has_typo { TYPO_OFFSET } else { 0 };
            let [reference, id] = [&row.reference, &row.id]
                .map(|text| if is_resaved { resave_cell(text) } else { text.clone() });
            let is_invoice = reference.starts_with("INV");
            let reference =
                if is_compact && is_invoice { reference.replace('-', "") } else { reference };
            format!("{from},{to},{},{reference},{},{id}\n", row.credit.1, row.is_linked)
        });
        let reference_column = if renames_column { "Verwendungszweck" } else { "reference" };
        let text = format!("from,to,amount,{reference_column},linked,id\n{}", lines.format(""));
        if has_semicolons { text.replace(',', ";") } else { text }
    }
}

impl RejectedFile {
    /// `paid` is what the command that wrote `text` reported as paid.
    pub fn correct_typos(text: &str, mut paid: Credits) -> Self {
        let (header, body) = text.split_once('\n').unwrap();
        let mut lines = body.lines().map(|line| {
            let (from, to, amount, rest) = line.splitn(4, ',').collect_tuple().unwrap();
            let to = to.parse::<u32>().unwrap() % TYPO_OFFSET;
            *paid.entry((to, amount.parse().unwrap())).or_default() += 1;
            format!("{from},{to},{amount},{rest}")
        });
        Self { text: format!("{header}\n{}\n", lines.join("\n")), expected: paid }
    }
}

/// Spells each digit of `number` as a letter.
pub fn format_cyrillic(number: u64) -> String {
    let convert = |digit: char| char::from_u32('б' as u32 + digit.to_digit(10)?);
    number.to_string().chars().filter_map(convert).collect()
}

pub fn is_recurring(credit: Credit) -> bool {
    RECURRING_ROWS.iter().any(|&(to, amount, _)| (to, amount) == credit)
}

pub fn contains_credits(whole: &Credits, part: &Credits) -> bool {
    part.iter().all(|(credit, count)| whole.get(credit) >= Some(count))
}

/// The count and the total amount.
pub fn sum_credits(credits: &Credits) -> (usize, u128) {
    let amounts = credits.iter().map(|(&(_, amount), &count)| u128::from(amount) * count as u128);
    (credits.values().sum(), amounts.sum())
}

/// What a spreadsheet makes of a cell.
fn resave_cell(text: &str) -> String {
    match (text.parse::<f64>(), text.strip_suffix("-01")) {
        (Ok(number), _) => number.to_string(),
        (_, Some(year)) => format!("Jan-{year}"),
        _ => text.replace('ä', "?"),
    }
}
