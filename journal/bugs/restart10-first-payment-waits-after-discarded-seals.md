# The first keyed payment after a restart that discarded two seals timed out

**Found** by a model-made test of restarts, also at 6685c0e. `transfer --key` waited for a discarded height until its timeout, and reported `unknown`. A repeat paid.

**Cause.** The ledger had no epoch with the number of the key cache's. The submitter adopted the cache's height as verified, and only then learned from a quorum that the epoch was discarded.

**Fix.** A command asks the quorum, and empties such a cache, before it starts the submitter. A gateway still exits once, since it must start without a quorum.

**Test:** `first_keyed_transfer_pays_after_a_restart_that_discards_two_seals`.
