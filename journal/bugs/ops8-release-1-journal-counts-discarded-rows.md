# `submit` counted release 1's discarded rows as paid

**Found** by a model-made test of the operator's tools at 6685c0e. After a restart had discarded rows that release 1 paid, `submit` reported them as `applied`, and never paid them.

**Cause.** The index deletes discarded heights once, but each `submit` imported the results in release 1's journal again.

**Fix.** The import omits results above the last height that the first restart left unchanged. If the restart certified one of those heights, the index finds its transfers on the ledger, as on a host without the journal.

**Cost.** One more request for the epochs for each journal that concerns the file.

**Test:** `rows_of_a_release_1_journal_are_paid_after_a_restart_has_discarded_them`.
