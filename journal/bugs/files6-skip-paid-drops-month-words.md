# `--skip-paid` dropped `GEN Feb 2027` after `GEN Jan 2027`

**Found** by a model-made test of payment files, after the fixes that followed 8d311ee.

**Cause.** An equal value as a date sufficed to skip a row, and only the first month word was read.

**Fix.** A skip also takes the same words and numbers, and a single reading. As a cost, a serial number such as `46419` is refused where it was skipped.

**Test:** `resemblance::reference_with_other_words_or_digits_is_not_skipped`.
