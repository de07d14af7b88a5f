# After a disaster recovery, a batcher kept paying and called each receipt a fork

Found by a model-made tester.

**Symptom.** Each payment executed, and ended as `Unknown`.

**Cause.** The cache of certificates did not compare timelines, and only requests with keys were refused after a verified height was discarded.

**Fix.** A header of another timeline is no fork, and a batcher fails with `DiscardedHeight` before it signs.

**Test.** `batcher_reports_a_result_or_sends_nothing_after_its_heights_are_discarded`.
