# An accepted loss outlived the refill that ended it

**Found by** a model-made tester, on real processes, in the new `--accept-history-loss`.

**Symptom.** Archives turned up later and completed the own log. When those heights were lost again, `create`, `verify` and `restore` exited with 0.

**Cause.** Only that flag wrote `own-log-lost`.

**Fix.** `history refill`, and the running validator every 20 s, remove the heights that have pages again. The next backup copies the result.

**Test.** `backup_of_a_validator_whose_own_log_is_deleted_fails`.
