# A repeated lock renewed its predecessor, whose repeated end then freed the collateral

**Found by** a model-made tester. A restart discarded a lock, its end and a second lock. The owner repeated both locks before the grantee repeated its end.

**Cause.** The writer sent each repeat whose key gives its earlier id. But a creation renews a live grant, and keeps that one's id.

**Fix.** The writer reads the account's live grant first, and sends nothing while that has another id.

**Test.** `repeat_of_a_second_lock_waits_for_the_repeated_end_of_the_first`.
