# An earlier release's file of rejected rows is refused on a ledger that was once restarted

**Found** by a model-made tester. The refusal says that paid rows are changed or missing, although the restart preceded the run.

**Cause.** Such a file has heights without a timeline, which count as preceding every restart.

**Fix.** Nothing in the file shows its timeline, and trusting its heights could pay a row twice. But if the run has a saved rejection of each of its rows, none was paid through the earliest of those, on the present timeline.
So the rows that the run paid through that height are not expected in the file.

**Limit.** If the run paid rows in a later request, the file is still refused: one of those may be a correction from after the restart. The refusal names the way out, which is the whole corrected file.

**Tests:** `corrections::rejected_rows_of_an_earlier_release_are_paid_on_a_ledger_that_was_once_restarted` and `rejected_rows_from_before_a_restart_are_not_paid_after_their_correction`.
