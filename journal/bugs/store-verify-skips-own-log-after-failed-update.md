# `backup verify` accepted a corrupt own log after a failed update

**Found by** a model-made tester, on real processes.

**Symptom.** It exited with 0, and `restore` of the same backup with 1.

**Cause.** Only the manifest's digests covered the own log, and they do not count while an update is pending.

**Fix.** `create`, `verify` and `restore` read its pages, and compare the intact ones with the pruned heights.

**Test.** `verification_reads_the_own_log_after_a_failed_update`.
