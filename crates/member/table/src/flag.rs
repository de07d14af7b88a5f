//! Boolean values, as spreadsheets save them in each language and as people type them.

use crate::number::{Number, parse_number};

const TRUE_WORDS: &str = "true t yes y wahr ja vrai oui verdadero sí si vero sì verdadeiro sim waar \
    sant sand sann tosi prawda pravda igaz doğru истина";
const FALSE_WORDS: &str = "false f no n falsch nein faux non falso não onwaar nee falskt falsk nej \
    usann nei epätosi fałsz nepravda hamis yanlış yanliş ложь";

/// An empty value is false.
pub(crate) fn parse_flag(text: &str) -> Option<bool> {
    if text.is_empty() {
        return Some(false);
    }
    if let Some(Number::Whole { value: value @ (0 | 1), .. }) = parse_number(text) {
        return Some(value == 1);
    }
    let text = text.to_lowercase();
    [(TRUE_WORDS, true), (FALSE_WORDS, false)]
        .into_iter()
        .find_map(|(words, flag)| words.split(' ').any(|word| word == text).then_some(flag))
}
