# A validator that relies on archivists did not free a full disk

**Found by** a model-made review, by reading.

**Symptom.** If its own log lagged, it pruned nothing.

**Cause.** The missing pages needed space, and without local archives the batches are their only source.

**Fix.** It first deletes the proofs below its aggregate, up to `proof_margin` heights of them, and writes the pages into that space. A lagging peer syncs to the aggregate instead. Each prune then frees the space for the next pages.

**Rejected.** Deleting the batches first loses the member's pages until an operator refills them. If the proofs free too little for one segment of the log, at most 32 MiB, the prune therefore still waits.

**Test.** `pruning_of_attested_heights_frees_a_full_disk_whose_own_log_lags` and `pruning_frees_space_on_a_full_disk_and_keeps_the_own_history`.
