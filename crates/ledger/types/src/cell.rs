//! A user's text in a CSV cell, where a spreadsheet must not run it as a formula.

/// A spreadsheet may split a cell at these, even inside quotes.
const SEPARATORS: [char; 3] = [',', ';', '\t'];
/// Some locales also accept the full-width forms.
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// Puts an apostrophe before each part of `text` that would start a formula.
pub fn format_cell(text: &str) -> String {
    let parts = text.split_inclusive(SEPARATORS);
    parts.flat_map(|part| [if needs_apostrophe(part) { "'" } else { "" }, part]).collect()
}

/// The inverse of [`format_cell`].
pub fn parse_cell(cell: &str) -> String {
    let parts = cell.split_inclusive(SEPARATORS);
    parts
        .map(|part| part.strip_prefix('\'').filter(|text| needs_apostrophe(text)).unwrap_or(part))
        .collect()
}

/// Skips apostrophes too, so that text which has its own keeps them.
fn needs_apostrophe(text: &str) -> bool {
    let is_skipped = |character: char| matches!(character, '\'' | '"') || character.is_whitespace();
    text.trim_start_matches(is_skipped).starts_with(FORMULA_PREFIXES)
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
            ("x;=1+1;", "x;'=1+1;"),
            ("x;\"＝1\",'+2", "x;'\"＝1\",''+2"),
        ] {
            assert_eq!((&*format_cell(text), &*parse_cell(cell)), (cell, text));
        }
    }
}
