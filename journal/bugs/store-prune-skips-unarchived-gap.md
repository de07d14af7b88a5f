# Pruning passed heights that no archive held

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** A scheduled run during a backfill moved the retention past the gap, which was then never fetched or archived.

**Cause.** A hole between archives stopped pruning only if its heights were stored.

**Fix.** Pruning passes only heights that are archived or already pruned. It reads the directory again after the verification, so that it sees what a backfill has added.

**Test.** `pruning_stops_at_a_missing_height_and_passes_one_that_peers_have_pruned`, `heights_that_a_backfill_adds_during_a_prune_are_kept`.
