# `--skip-paid` refused a date with an abbreviated month

**Found** by a model-made test of 031bbcc, which caused it. `09-janv.-2027` was refused after `09 janv. 2027`.

**Cause.** A hyphen after a point counted as a sign.

**Fix.** The comparison of two notations of a date ignores hyphens. So `09.01.2027 -` still counts as a paid `2027-01-09`.

**Test:** `reference_with_another_sign_or_number_is_not_skipped`.
