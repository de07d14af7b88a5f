# Concurrent runs were dropped once `wait_ms` had passed

**Found** by a model-made test of the gateway at 6da5b86. Of 45 parts of a file that were posted together, 12 got 504, and 11 of those were
never paid. Their look-ups gave 404.

**Cause.** The [guard of a run](gateway-run-repays-normalized-reference.md) has 512 classes, so nearly any two large files conflict, and all
but one expire. Only the HTTP handler checked and sent them again.

**Fix.** After a 504, a task continues the same loop until `--expiry`, and keeps the call's memory reservation. The guard is unchanged. The
key is registered meanwhile, so a look-up or a repeated call waits for the run instead of finding it unused between two attempts. If a later
check refuses the run, the call log gets that refusal, and the key is unused.

**Cost.** Conflicting runs still execute one at a time, each in its own batch. A request has room for 1,024 keys, so more classes would not
separate files of 1,024 rows. A run that has not executed by `--expiry`, or whose gateway restarts, may need the repeated call that a 504 asks for.

**Test:** `gateway::runs::concurrent_runs_finish_after_their_responses_and_pay_each_row_once`.
