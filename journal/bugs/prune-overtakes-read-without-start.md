# A prune made a read without a start fail

Found by a model-made load test of reads with kills, pruning, seals and a lying validator: once in about 20,000 checked reads.

**Symptom.** A validator answered 410 to a statement without `from_height`, which should start at the first kept height.

**Cause.** The route chose that height, and a prune removed it before the read. A feed without a cursor had the same race. The client library already repeats such reads.

**Fix.** Both routes repeat the read if the first kept height has risen meanwhile.

**Test.** `reads_without_a_start_succeed_although_a_prune_overtakes_them`.
