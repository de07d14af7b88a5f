# An earlier release's file of rejected rows is refused on a ledger that was once restarted

**Found** by a model-made tester. The refusal says that paid rows are changed or missing, although the restart preceded the run.

**Cause.** Such a file has heights without a timeline, which count as preceding every restart.

**Fix.** Open. Nothing in the file shows its timeline, and trusting its heights could pay a row twice. The refusal names the way out: the whole corrected file.

**Test:** `corrections::rejected_rows_of_an_earlier_release_are_paid_on_a_ledger_that_was_once_restarted` (marked).
