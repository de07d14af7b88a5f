# A running validator never wrote a corrupt `retention` again

**Found by** a model-made tester, on real processes.

**Symptom.** Every new backup failed for missing heights that had been pruned, and the status had no problem.

**Cause.** Other processes read the first height from that file, and only a prune wrote it.

**Fix.** A task checks `retention`, `pruned-gaps`, `ledger` and the other small files every 20 s, and writes them from memory. It does not wait for the scan of the history, which takes 35 hours for a terabyte.

**Test.** `running_validator_writes_its_small_files_and_its_index_again`.
