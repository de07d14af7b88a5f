# Letters outside ASCII counted as punctuation

**Found** by a model-made test of payment files at 9e58f39. `Β-17` was skipped as paid after `Α-17`, and two Cyrillic ids were taken for
one.

**Cause.** Dropping those letters made the comparison survive a wrong encoding.

**Fix.** `spelling.rs` keeps all letters, after NFKC and case folding. The ASCII form only refuses, and only if one text shows damage or may
be a filtered Latin one. A row's key is unchanged, so earlier runs are recognized; the full spelling of an id is recorded [beside
it](files-linked-row-id-ignored.md). An index of version 3 is converted in place, since a rebuild would lose pruned payments. Files that
a22d1ca, 3df3f67 and 9e58f39 had paid were recognized with their hosts' files and without.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`,
`compatibility::resemblance::index_of_version_3_gains_the_present_fingerprints`.
