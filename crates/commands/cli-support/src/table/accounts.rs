//! The accounts CSV (`account,member,balance`) and the balances CSV (`account,balance`).

use std::io::Write;
use std::path::Path;

use silverbrook_api::write_rows;
use silverbrook_table::LineErrors;
use silverbrook_types::limits::MAX_SUPPLY;
use silverbrook_types::{Account, Amount, MemberIndex};

use super::reader::{Schema, read_table};
use crate::error::{InputContext, InputError, ensure_input};

const ACCOUNTS: Schema =
    Schema { required: &["account", "member", "balance"], optional: &[], generated: &[] };
const BALANCES: Schema =
    Schema { required: &["account", "balance"], optional: &[], generated: &[] };

/// Returns the accounts in id order. The rows may be in any order.
pub fn read_accounts(path: &Path, member_count: usize) -> Result<Vec<Account>, InputError> {
    let mut supply = 0u128;
    let rows = read_table(path, ACCOUNTS, |row| {
        let id = row.parse_number("account")?;
        let owner = MemberIndex(row.parse_number("member")?);
        let balance = Amount(row.parse_number("balance")?);
        if owner.as_usize() >= member_count {
            return Err(format!("`member` is {owner}, expected 0 to {}", member_count - 1));
        }
        let was_within_limit = supply <= MAX_SUPPLY.into();
        supply += u128::from(balance.0);
        if was_within_limit && supply > MAX_SUPPLY.into() {
            return Err(format!(
                "the balance of account {id} raises the total supply to {supply}, which exceeds \
                 the limit of {MAX_SUPPLY}"
            ));
        }
        Ok((id, row.line_number, Account { owner, balance }))
    })?;
    order_by_id(path, rows)
}

/// Returns the balances in id order.
pub fn read_balances(path: &Path) -> Result<Vec<u64>, InputError> {
    let rows = read_table(path, BALANCES, |row| {
        Ok((row.parse_number("account")?, row.line_number, row.parse_number("balance")?))
    })?;
    order_by_id(path, rows)
}

/// Each row is an account id and its balance.
pub fn write_balances(
    output: impl Write,
    rows: impl Iterator<Item = (usize, u64)>,
) -> csv::Result<()> {
    write_rows(output, BALANCES.required, rows)
}

/// Sorts `(id, line number, value)` rows, and checks that the ids are dense from 0.
fn order_by_id<T>(path: &Path, mut rows: Vec<(u32, usize, T)>) -> Result<Vec<T>, InputError> {
    let path = path.display();
    ensure_input!(!rows.is_empty(), "{path}: no accounts below the header");
    rows.sort_by_key(|&(id, _, _)| id);
    let mut errors = LineErrors::default();
    let (mut expected_id, mut previous_line_number) = (0, 0);
    for &(id, line_number, _) in &rows {
        let id = u64::from(id);
        if id < expected_id {
            errors.push(
                line_number,
                format_args!("account {id} is already on line {previous_line_number}"),
            );
        } else if id > expected_id {
            errors.push(
                line_number,
                format_args!(
                    "account {id} is present but account {expected_id} is missing; ids must be \
                     dense from 0"
                ),
            );
        }
        (expected_id, previous_line_number) = (id + 1, line_number);
    }
    errors.into_result().with_input_context(path)?;
    Ok(rows.into_iter().map(|(_, _, value)| value).collect())
}
