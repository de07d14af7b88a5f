//! Finds the payment that a row repeats after a wrong encoding, if no fingerprint relates their letters.
//!
//! A wrong encoding keeps the ASCII characters. It replaces the others without regard to their script or
//! case, whereas the next invoice of a series keeps both. Such a match only refuses a row.

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashSet};
use std::rc::Rc;

use icu_normalizer::ComposingNormalizerBorrowed;
use icu_properties::CodePointMapData;
use icu_properties::props::Script;
use itertools::Itertools;

use crate::PaymentFile;
use crate::comparison::{Omission, Query};
use crate::fingerprint::{Fingerprint, classify_reference};
use crate::payment::Payment;
use crate::record::SavedTransfer;
use crate::row_id::{compute_text_checksum, get_text_checksum};
use crate::similarity::Findings;
use crate::spelling::{Spelling, has_ascii_characters, is_mark, list_all_readings};

type Conflict = (usize, Rc<SavedTransfer>);

/// The characters of a text that are outside ASCII.
pub(crate) struct NonAsciiText {
    /// Each with whether it adjoins an ASCII letter.
    characters: Vec<(char, bool)>,
    /// For each, the index of its first occurrence. A change of the code page keeps these.
    first_indices: Vec<usize>,
    /// Of the letters. All scripts without case count as one, because Japanese mixes three.
    scripts: Vec<Script>,
    /// Of `characters` in every encoding, in lower case.
    readings: OnceCell<BTreeSet<String>>,
}

impl NonAsciiText {
    pub fn new(text: &str) -> Self {
        let text = ComposingNormalizerBorrowed::new_nfc().normalize(text);
        let characters = ([' '].into_iter().chain(text.chars()).chain([' ']).tuple_windows())
            .filter(|(_, character, _)| !character.is_ascii())
            .map(|(left, it, right)| {
                (it, left.is_ascii_alphabetic() || right.is_ascii_alphabetic())
            })
            .collect_vec();
        let first_indices = (characters.iter())
            .filter_map(|(character, _)| characters.iter().position(|(it, _)| it == character));
        let scripts = characters.iter().filter_map(|&(character, _)| get_script(character));
        Self {
            first_indices: first_indices.collect(),
            scripts: scripts.sorted().dedup().collect(),
            characters,
            readings: OnceCell::new(),
        }
    }

    fn join_characters(&self) -> String {
        self.characters.iter().map(|&(character, _)| character).collect()
    }

    /// The first index, the script and the case of each character.
    fn list_classes(&self) -> Vec<(usize, Option<Script>, bool)> {
        let characters = self.first_indices.iter().zip(&self.characters);
        characters.map(|(&index, &(it, _))| (index, get_script(it), it.is_uppercase())).collect()
    }

    /// For two texts with the same ASCII characters.
    pub fn may_be_misreading(&self, other: &Self) -> bool {
        if self.scripts != other.scripts && !self.scripts.is_empty() && !other.scripts.is_empty() {
            return true;
        }
        let mut differences = (self.characters.iter().zip(&other.characters))
            .map(|(&(left, adjoins_ascii), &(right, _))| (left, right, adjoins_ascii))
            .filter(|(left, right, _)| left.to_uppercase().ne(right.to_uppercase()));
        // Two words may differ in case too, as `Газ` and `ГВС` do, so that only suggests a misreading.
        self.first_indices == other.first_indices
            && (differences
                .clone()
                .any(|(left, right, adjoins_ascii)| !has_same_class(left, right, adjoins_ascii))
                || differences.any(|(left, right, _)| left.is_uppercase() != right.is_uppercase())
                    && self.get_readings().contains(&other.join_characters().to_lowercase()))
    }

    fn get_readings(&self) -> &BTreeSet<String> {
        self.readings.get_or_init(|| {
            list_all_readings(&self.join_characters()).iter().map(|it| it.to_lowercase()).collect()
        })
    }
}

/// Among ASCII letters, that takes two of Latin-1, as in `Müller` and `Möller`. The code pages of ISO and
/// Windows agree on those, and differ in the others.
fn has_same_class(left: char, right: char, adjoins_ascii: bool) -> bool {
    let script = get_script(left);
    script == get_script(right)
        && !(adjoins_ascii && script == Some(Script::Latin) && left.max(right) > 'ÿ')
}

/// `None` for a symbol or punctuation.
fn get_script(character: char) -> Option<Script> {
    let has_case = character.is_lowercase() || character.is_uppercase();
    (character.is_alphabetic() || is_mark(character)).then(|| match has_case {
        true => CodePointMapData::<Script>::new().get(character),
        false => Script::Unknown,
    })
}

/// The queries for each id and reference of `payment` that is not ASCII, with its row's index.
pub(crate) fn list_misreading_queries(
    file: &PaymentFile,
    payment: &Payment,
) -> Vec<(usize, Query)> {
    let mut queries = Vec::new();
    for (row_index, row) in payment.rows.clone().zip(file.get_rows(payment)) {
        let (id, reference) = (payment.get_row_id(row_index), row.reference.to_string());
        let mut add_query = |text: &str, by_ascii, omission, excludes_stable_ids| {
            let by_amount =
                classify_reference(&row.reference).next().filter(|_| !has_ascii_characters(text));
            let query = Query {
                fingerprint: by_amount
                    .map_or(by_ascii, |class| Fingerprint::from_amount(&row.transfer, class)),
                omission,
                excludes_stable_ids,
                excluded_id_series: None,
                excluded_notation: None,
                after: file.get_checked_height(payment),
            };
            queries.push((row_index, query));
        };
        if !reference.is_ascii() {
            let spelling = Spelling::from_ascii_characters(&reference);
            let has_stable_id = id.is_some_and(|id| id.recorded.is_stable);
            let fingerprint = Fingerprint::from_reference(&row.transfer, &spelling);
            add_query(&reference, fingerprint, Omission::MisreadReference, has_stable_id);
        }
        if let Some((text, id)) = row.id.as_deref().filter(|text| !text.is_ascii()).zip(id) {
            add_query(text, Fingerprint::from_id(id.key), Omission::MisreadId, false);
        }
    }
    queries
}

/// Adds the conflicts of the rows that are not yet in `findings`. `list_results` returns all results of a query.
pub(crate) fn add_misreadings<E>(
    file: &PaymentFile,
    payments: &[&Payment],
    findings: &mut Findings,
    list_results: impl Fn(Query) -> Result<Vec<Rc<SavedTransfer>>, E>,
) -> Result<(), E> {
    let found_rows = findings.collect_row_indices();
    let paired: HashSet<_> = findings.pairs.iter().map(|(_, saved)| saved.get_position()).collect();
    let queries = (payments.iter().flat_map(|payment| list_misreading_queries(file, payment)))
        .filter(|(row_index, _)| !found_rows.contains(row_index))
        .map(|(row_index, query)| (query, row_index));
    for (query, row_indices) in queries.into_group_map() {
        let by_credit = (row_indices.into_iter()).into_group_map_by(|&index| {
            (file.rows[index].transfer.to, file.rows[index].transfer.amount)
        });
        let results = (list_results(query)?.into_iter().rev())
            .filter(|saved| !paired.contains(&saved.get_position()))
            .into_group_map_by(|saved| (saved.transfer.to, saved.transfer.amount));
        for (credit, transfers) in results {
            let Some(row_indices) = by_credit.get(&credit) else { continue };
            findings.conflicts.extend(match query.omission {
                Omission::MisreadId => find_misread_ids(file, row_indices, &transfers),
                _ => find_misread_references(file, row_indices, &transfers),
            });
        }
    }
    findings.conflicts.sort_by_key(|&(row_index, _)| row_index);
    Ok(())
}

fn find_misread_references(
    file: &PaymentFile,
    row_indices: &[usize],
    transfers: &[Rc<SavedTransfer>],
) -> Vec<Conflict> {
    let texts = transfers.iter().map(|it| (NonAsciiText::new(&it.get_reference().to_string()), it));
    let texts = texts.unique_by(|(text, _)| text.characters.clone()).collect_vec();
    let by_letters = texts.iter().into_group_map_by(|it| it.0.join_characters().to_lowercase());
    // Two texts with the same classes stand for all but its readings, since a row equals at most one of them.
    let by_classes = texts.iter().into_group_map_by(|(text, _)| text.list_classes());
    let samples = by_classes.into_values().flat_map(|texts| texts.into_iter().take(2));
    let samples = samples.sorted_by_key(|(_, saved)| saved.get_position()).collect_vec();
    let find_conflict = |&row_index: &usize| {
        let own = NonAsciiText::new(&file.rows[row_index].reference.to_string());
        let is_misread = |(text, _): &&(NonAsciiText, _)| own.may_be_misreading(text);
        let &(_, saved) = samples.iter().copied().rfind(is_misread).or_else(|| {
            // No sample has needed the readings unless a text differs in case.
            let found = own.readings.get()?.iter().filter_map(|reading| by_letters.get(reading));
            found.flatten().copied().find(is_misread)
        })?;
        Some((row_index, saved.clone()))
    };
    row_indices.iter().filter_map(find_conflict).collect()
}

/// The ledger holds only digests of a paid id, so each reading of the row's is hashed.
fn find_misread_ids(
    file: &PaymentFile,
    row_indices: &[usize],
    transfers: &[Rc<SavedTransfer>],
) -> Vec<Conflict> {
    let by_checksum = transfers.iter().into_group_map_by(|saved| saved.key.map(get_text_checksum));
    let find_conflict = |&row_index: &usize| {
        let text = file.rows[row_index].id.as_deref()?;
        let own = NonAsciiText::new(text);
        list_all_readings(text).iter().find_map(|reading| {
            let candidates = (by_checksum.get(&Some(compute_text_checksum(reading))))
                .filter(|_| own.may_be_misreading(&NonAsciiText::new(reading)))?;
            let &saved = candidates.iter().find(|saved| saved.has_exact_id(reading))?;
            Some((row_index, saved.clone()))
        })
    };
    row_indices.iter().filter_map(find_conflict).collect()
}
