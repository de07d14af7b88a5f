//! Whole numbers in the notations of spreadsheet locales.

const DECIMAL_MARKS: [char; 2] = ['.', ','];
/// The spaces are the ordinary, no-break, thin and narrow no-break ones.
const THOUSANDS_SEPARATORS: [char; 8] =
    ['.', ',', '\'', '\u{2019}', ' ', '\u{a0}', '\u{2009}', '\u{202f}'];

#[derive(Clone, Copy)]
pub(crate) enum Number {
    /// The text has one reading. `separator` is its thousands separator.
    Whole { value: u64, separator: Option<char> },
    /// As in `1,500`: the text is `value` if `separator` groups thousands, and a thousandth of that
    /// if it is a decimal mark.
    Ambiguous { value: u64, separator: char },
    /// As in `1.5E+15`: the text omits the last digits, which a spreadsheet may have rounded away.
    Rounded,
}

/// Returns `None` unless `text` has a reading as a `u64`. A fraction must consist of zeros.
pub(crate) fn parse_number(text: &str) -> Option<Number> {
    let text = text.strip_prefix('+').unwrap_or(text);
    if let Some((mantissa, exponent)) = text.split_once(['e', 'E']) {
        return parse_scientific(mantissa, exponent.parse().ok()?);
    }
    match parse_integer(text) {
        Some((value @ ..1_000_000, Some(separator))) if DECIMAL_MARKS.contains(&separator) => {
            Some(Number::Ambiguous { value, separator })
        }
        Some((value, separator)) => Some(Number::Whole { value, separator }),
        None => DECIMAL_MARKS.into_iter().find_map(|mark| {
            let (integer, fraction) = text.split_once(mark)?;
            let (value, separator) = parse_integer(integer)?;
            let is_zero = !fraction.is_empty() && fraction.bytes().all(|digit| digit == b'0');
            is_zero.then_some(Number::Whole { value, separator })
        }),
    }
}

/// Whether `field` is a number in any notation, even a refused one, apart from padding and quotes.
pub(crate) fn resembles_number(field: &str) -> bool {
    let text = field.trim().trim_matches('"').trim();
    let text = text.strip_prefix(['+', '-']).unwrap_or(text);
    text.split(THOUSANDS_SEPARATORS).all(is_digits) || parse_number(text).is_some()
}

fn parse_scientific(mantissa: &str, exponent: usize) -> Option<Number> {
    let (integer, fraction) = mantissa.split_once(DECIMAL_MARKS).unwrap_or((mantissa, ""));
    let digits = Some(format!("{integer}{fraction}")).filter(|digits| is_digits(digits))?;
    let Some((whole, remainder)) = digits.split_at_checked(integer.len().checked_add(exponent)?)
    else {
        return Some(Number::Rounded);
    };
    let value = whole.parse().ok().filter(|_| remainder.bytes().all(|digit| digit == b'0'))?;
    let is_exact = value < 1 << f64::MANTISSA_DIGITS;
    Some(if is_exact { Number::Whole { value, separator: None } } else { Number::Rounded })
}

/// Parses digits, which one kind of separator may divide into groups of three.
fn parse_integer(text: &str) -> Option<(u64, Option<char>)> {
    if is_digits(text) {
        return Some((text.parse().ok()?, None));
    }
    let separator = text.chars().find(|character| THOUSANDS_SEPARATORS.contains(character))?;
    let (first_group, other_groups) = text.split_once(separator)?;
    let is_grouped = is_digits(first_group)
        && first_group.len() <= 3
        && !first_group.starts_with('0')
        && other_groups.split(separator).all(|group| group.len() == 3 && is_digits(group));
    let value = is_grouped.then(|| text.replace(separator, ""))?.parse().ok()?;
    Some((value, Some(separator)))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
