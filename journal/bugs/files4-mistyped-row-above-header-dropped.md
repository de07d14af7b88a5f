# A mistyped row above the header was dropped

**Found** by a model-made test of payment files at 62b6738. `0,1O,500,Grid fee` above the header was skipped, with exit code 0.

**Cause.** After [the fix for titles](files2-title-line-refused.md), any text in an account column made a line a title.

**Fix.** A line with all fields and one wrong character was refused. That was [incomplete](payments5-quoted-row-above-header-dropped.md).

**Test:** `row_with_a_mistyped_account_is_not_taken_for_a_title`.
