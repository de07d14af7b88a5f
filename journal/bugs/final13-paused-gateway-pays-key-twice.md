# A gateway that was paused during a restart paid a key twice

**Found** by a model-made test of restarts at 6dae065. A restart discarded the paused gateway's height, and a standby paid keys on the new ledger. The gateway resumed, and paid waiting retries again in the 0.1 s before it noticed the restart.

**Cause.** A request names its `checked_height`, but not that height's epoch. The validators looked for the key above that height of their own history.

**Fix.** The submitter checks for a restart every 100 ms. If the last check is over 1 s old by the wall clock, it signs nothing until it has asked the validators for their epochs.

**Cost.** After such a pause, the first request waits for that query: by calculation up to 6 s if most validators are silent.

**Limit.** This is the client's guard. Binding the epoch to the request would let validators refuse it, but changes the request's format.

**Test:** `gateway_that_is_paused_during_a_restart_pays_no_key_again`, which failed in 3 of 3 runs without the fix.
