# `history refill` exited with 0 and added nothing during a recovery

**Found by** a model-made tester, on real processes.

**Symptom.** After a restore, the command ran while the validator still had a gap. The gap then counted as pruned, and the member's payments on new hosts were refused.

**Cause.** It considered only heights that were already marked as pruned.

**Fix.** It also fills missing heights, and those that the archives have above the history. It refuses archives beyond a restart that `data_dir` lacks.

**Test.** `refill_completes_the_own_log_at_every_stage_of_a_recovery`.
