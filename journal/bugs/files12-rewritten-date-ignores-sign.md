# `--skip-paid` ignored the sign of a date in another notation

**Found** by a model-made test of `--skip-paid` at 99ebcca. `09.01.2027 -` counted as the paid `2027-01-09 +`.

**Cause.** Signs were compared only between references with one spelling.

**Fix.** A reference counts as a spreadsheet's rewriting of another only if both have the same signs.

**Test:** `reference_with_another_sign_or_number_is_not_skipped`.
