//! A user's text in a CSV cell, where a spreadsheet must not run it as a formula.

/// Puts an apostrophe before text that would start a formula.
pub fn format_cell(text: &str) -> String {
    if needs_apostrophe(text) { format!("'{text}") } else { text.to_owned() }
}

/// The inverse of [`format_cell`].
pub fn parse_cell(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| needs_apostrophe(text)).unwrap_or(cell)
}

/// Skips apostrophes too, so that text which has its own keeps them.
fn needs_apostrophe(text: &str) -> bool {
    let is_skipped = |character: char| character == '\'' || character.is_whitespace();
    text.trim_start_matches(is_skipped).starts_with(['=', '+', '-', '@'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_formula_is_escaped_and_every_text_reads_back() {
        for (text, cell) in [
            ("RE-1", "RE-1"),
            ("0004711", "0004711"),
            ("'s", "'s"),
            ("=1+1", "'=1+1"),
            (" @A1", "' @A1"),
            ("'-2", "''-2"),
        ] {
            assert_eq!((&*format_cell(text), parse_cell(cell)), (cell, text));
        }
    }
}
