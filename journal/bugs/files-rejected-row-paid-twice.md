# A repeated job issued a corrected row again

**Found** by a model-made test of payment files at 9e58f39. A rejected row was corrected and paid. The job ran again with `--skip-paid`,
listed it as rejected under a new id, and its second correction was paid too.

**Cause.** The paid row had the key of the file's uncorrected row, which was taken for a clash. No step compared a corrected row with its
own run.

**Fix.** A paid row with the generated key of an unpaid row is that row, edited, so the repeated job is refused. A corrected row is also
compared with every earlier row of its run, and such a match only refuses.

**Test:** `retries::repeated_job_does_not_issue_a_corrected_row_again`.
