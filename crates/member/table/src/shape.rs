//! Detects a damaged row: one whose values may be in the wrong columns, or that absorbed other rows.

use crate::Row;
use crate::error::quote_text;

pub(crate) fn check_shape(row: &Row) -> Result<(), String> {
    if row.source.contains('"') {
        check_quotes(row)?;
        check_absorbed_rows(row)?;
    }
    check_characters(row)?;
    check_field_count(row)
}

/// The `csv` crate accepts any quoting, so each quoted field is encoded again and compared.
fn check_quotes(row: &Row) -> Result<(), String> {
    let mut remainder = row.source;
    for field in row.record {
        let after_field = if remainder.starts_with('"') {
            [field, field.trim_end_matches(' ')].into_iter().find_map(|value| {
                let encoded = format!("\"{}\"", value.replace('"', "\"\""));
                Some(remainder.strip_prefix(&encoded)?.trim_start_matches(' '))
            })
        } else {
            remainder.strip_prefix(field)
        };
        let after_field = after_field.ok_or_else(|| {
            format!(
                "the quote before {} is not closed at the end of that value; close or remove it",
                quote_text(field.lines().next().unwrap_or_default())
            )
        })?;
        remainder = after_field.get(1..).unwrap_or_default();
    }
    Ok(())
}

/// Two stray quotes are valid CSV, and turn the rows between them into one value.
fn check_absorbed_rows(row: &Row) -> Result<(), String> {
    let header = &row.body.header;
    let lines = row.source.lines();
    if lines.clone().filter(|line| header.matches_row(line)).count() > 1 {
        return Err(format!(
            "a quoted value contains the rows through line {}; close or remove its quote",
            row.line_number + lines.count() - 1
        ));
    }
    Ok(())
}

/// An ignored column may contain any text, in any encoding, but zero bytes may have replaced rows.
fn check_characters(row: &Row) -> Result<(), String> {
    if row.source.contains('\0') {
        return Err("the row contains zero bytes, so the file is damaged".to_owned());
    }
    let header = &row.body.header;
    for (name, field) in header.names.iter().zip(row.record) {
        let cause = if field.contains(char::REPLACEMENT_CHARACTER) {
            "is not valid UTF-8; save the file as \"CSV UTF-8\""
        } else if field.trim().contains(char::is_control) {
            "contains a line break or another control character"
        } else {
            continue;
        };
        if header.schema.has_column(name) {
            return Err(format!("`{name}` is {}, which {cause}", quote_text(field)));
        }
    }
    Ok(())
}

fn check_field_count(row: &Row) -> Result<(), String> {
    const SURPLUS_ADVICE: &str = "remove any thousands separator or decimal comma, and quote text that contains the delimiter";
    let header = &row.body.header;
    let (field_count, column_count) = (row.record.len(), header.names.len());
    if let Some(surplus) =
        row.record.iter().skip(column_count).find(|field| !field.trim().is_empty())
    {
        return Err(format!(
            "the value {} is beyond the header's {column_count} columns; {SURPLUS_ADVICE}",
            quote_text(surplus)
        ));
    }
    let is_truncated = field_count < header.field_count && !row.source.ends_with('\n');
    if field_count < column_count || is_truncated {
        return Err(format!(
            "the row has {field_count} of the header's {} fields; unless the file is truncated, \
             add a delimiter for each empty value",
            header.field_count
        ));
    }
    // If the last column is required, a split value shifts it into the surplus, which is empty.
    let may_be_shifted = field_count > column_count && header.get_required_end() < column_count;
    if may_be_shifted && field_count != row.body.get_field_count() {
        return Err(format!(
            "the row has {field_count} fields, expected {}; {SURPLUS_ADVICE}",
            row.body.get_field_count()
        ));
    }
    Ok(())
}
