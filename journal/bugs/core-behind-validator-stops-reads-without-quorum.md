# Without a quorum, a validator that was behind refused reads for good

**Found by** a model-made check of the change that made a lagging validator not ready. It was never released.

**Symptom.** A ready validator learned that it was 140 heights behind, lost its peers, and answered every read with `not_ready`. Without a quorum, a validator that was ready must keep serving reads.

**Cause.** The lag alone decided, and nothing could reduce it.

**Fix.** Without a quorum of links, a validator whose lag has not changed for 2 s serves reads again. It still refuses requests, and judges no leader.

**Test.** `f4_validator_that_is_behind_and_has_lost_its_peers_serves_reads_again`.

**The same with a quorum of links,** if no linked peer had the heights. A model found that by reading, and four replicas in a unit test showed it. Such a validator now serves reads once its lag has stood for 30 s,
unless heights or a state sync are arriving. Test: `f4_validator_that_is_behind_and_linked_only_to_peers_without_history_serves_reads_again`.
