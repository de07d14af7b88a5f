# A gateway reported a discarded payment of release 1 as applied

**Found** by a model-made test of the operator's tools at 6685c0e. After a restart had discarded the payment, each repeat of its key got 200, and none paid it.

**Cause.** A restart truncated the key cache, but results in release 1's database were returned unchecked.

**Fix.** A stored result above the last height that the first restart left unchanged is looked up on the ledger, once its request has expired. If the restart discarded it, the key is paid as new. If the restart certified it again, the key keeps its result.

**Cost.** Each call with such a key makes that look-up, and gets 410 once the validators have pruned the heights that could hold the request. The answer is not stored, because a later restart may change it.

**Test:** `key_of_a_gateway_of_release_1_is_paid_once_after_a_restart_has_discarded_it`. No test covers a result that is certified again.
