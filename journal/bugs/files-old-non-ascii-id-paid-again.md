# An id with other letters than ASCII ones was new after the upgrade

**Found** by a model-made review of [the fix for such letters](files-non-ascii-letters-ignored.md). After 9e58f39 had paid the id `Müller-1`,
a dry run of `MÜLLER-1` passed, although 9e58f39 refuses it.

**Cause.** Format version 3 recorded only an id's ASCII characters and its exact text, and the search used only the latter.

**Fix.** A row is refused if its id has the ASCII characters of a paid id without a recorded spelling.

**Cost.** As at 9e58f39, `Β-17` needs `--repeat` after the id `17`, or after an `Α-17` of version 3.

**Pruned runs.** The samples of a pruned run of version 3 likewise hold only ASCII characters, and the search ignored that form: a new host
with `--ignore-pruned-keys` accepted 4 of 4 such files, which 9e58f39 refused. Comparing it with all samples made the model of clerks report a needless
refusal, since a sample does not show its version. So a new sample that omits letters is marked in one bit, and a row with intact letters skips only those.

**Unicode forms.** `Müller` has other ASCII characters when it is decomposed. A row now searches in both forms.

**Test:** `ascii_characters_of_an_id_refuse_a_row_only_if_the_ledger_has_no_other_spelling`, `id_of_version_3_is_found_in_another_unicode_form`,
`pruned_run_of_version_3_is_found_by_ascii_characters` and `pruned_run_of_this_version_is_not_found_by_other_letters`.
