# The repeat of a call that a gateway had answered just before the outage was not checked

**Found by** a model-made tester of [an earlier fix](operator-repeated-rejected-key-pays-twice.md). A rejected transfer applied, and a lock renewed its predecessor.

**Cause.** A receipt answers the call, but only the follower of the lane stored its result.

**Fix.** The gateway writes a rejection or a grant to its cache before it answers. **Cost:** one write for each such call, without an fsync.

**Limit.** A gateway that was stopped knows nothing of the calls of another, and a power loss can undo the write.

The first attempt wrote it in a branch that a result from a receipt never takes. Its test and one run of the tester's script passed by luck.

**Test.** `rejection_is_in_the_cache_before_its_answer`.
