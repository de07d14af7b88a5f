# Without a quorum, a state sync ended a validator's reads

**Found by** a model-made tester. A validator missed two seals, fetched them from its only peer, and then refused every read until a quorum returned.

**Cause.** A sync ends by building a new replica, which waited for a quorum's reports as after a start.

**Fix.** The process remembers that it was ready. A rebuilt replica that has no quorum of links, or no reports after 10 s, becomes ready at the highest certificate that it knows.
It signs nothing earlier than before. A restart of the ledger in between ends that memory.

Passing the old `boot_height` on was rejected: a validator that has jumped to an old aggregate would be ready at once, far behind a running ledger.

**Test.** `validator_that_was_ready_serves_reads_after_a_state_sync_without_a_quorum`.
