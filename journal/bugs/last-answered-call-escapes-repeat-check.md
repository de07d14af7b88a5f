# The repeat of a call that a gateway had answered just before the outage was not checked

**Found by** a model-made tester of [an earlier fix](operator-repeated-rejected-key-pays-twice.md). A rejected transfer applied, and a lock renewed its predecessor.

**Cause.** A receipt answers the call, but only the follower of the lane stored its result.

**Fix.** The gateway writes a rejection or a grant to its cache before it answers. **Cost:** one write for each such call, without an fsync.

**Limit.** A gateway that was stopped knows nothing of the calls of another, and a power loss can undo the write.

**Test.** `gateway_refuses_the_repeat_of_a_rejected_creation`, which kills the gateway right after its answer. Without the fix, that fails only if the follower is late.
