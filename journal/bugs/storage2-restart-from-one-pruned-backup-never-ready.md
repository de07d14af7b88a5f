# A restart from one pruned backup left the other validators unready

**Found by** a model-made test on real processes.

**Symptom.** After all disks of a pruned ledger were lost and one backup was restored, the other validators stayed `recovering`, and their statements and backups failed.

**Cause.** A height counted as pruned only on the word of `f + 1` peers, and only one validator had that record.

**Fix.** For heights before a restart, or before the committee tripled, one peer's word suffices if a quorum answers and lacks them. A peer that stalls counts as silent. Accepting one peer for all heights was rejected: a faulty one could then hide any loss as pruning.

**Cost.** Below a restart, one faulty peer can have heights reported as pruned that no reachable validator supplies. They are still fetched if one does later.

**Test.** `one_peer_that_has_pruned_suffices_only_below_a_restart_and_if_a_quorum_lacks_the_heights`, `restarted_ledger_continues_from_its_data_directories_or_from_its_backup_alone`, and seed 5 of the disaster test.
