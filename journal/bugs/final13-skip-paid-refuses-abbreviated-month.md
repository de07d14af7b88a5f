# `--skip-paid` refused a date with an abbreviated month

**Found** by a model-made test of `--skip-paid` at 6dae065; 2f31788 caused it. `09-janv.-2027` was refused after `09 janv. 2027`.

**Cause.** A hyphen after a point counted as a sign.

**Fix.** A hyphen between a point and a letter or digit is a separator. One between spaces still counts as a sign, so `09 - 01 - 2027` is refused after `2027-01-09`.

**Test:** `reference_with_another_sign_or_number_is_not_skipped`.
