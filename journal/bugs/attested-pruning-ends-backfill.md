# A wiped validator pruned the heights that it was still fetching

**Found by** a model-made reading of the archivists at 99f96313.

**Symptom.** Once its backfill had passed `min_history_days`, a validator without archives pruned everything older. Its own log then lacked those heights until a `history refill`, although the archivists served them.

**Cause.** An attested height counted as archived, but only local archives can fill the own log.

**Fix.** Such a validator prunes nothing while its own log lacks a missing height, nor while a backfill makes progress.

**Rejected.** Waiting also for the heights that all peers have pruned: the disk would grow until an operator refills the log.

**Test.** `wiped_validator_prunes_nothing_until_its_backfill_has_completed_the_own_log` and `attested_height_is_not_pruned_while_a_backfill_makes_progress`.
