# `feed --follow` reported an outage after a restart that discarded a seal

**Found** by a model-made test of restarts. The feed ran until its timeout, and named no restart.

**Cause.** A client cannot adopt a restart that replaces a seal which it knows, and the feed looked only at the adopted chain.

**Fix.** `PageReader` also fails if most validators contradict a known seal. It asks each 5 s while a read waits. The message cannot name the restart's height, which the client cannot verify.

**Test:** `running_feed_names_a_restart_that_discards_a_seal`.
