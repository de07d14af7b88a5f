# The voting log grew across starts

Found by a model-made test of storage at 9e58f39.

**Symptom.** A validator that started again before each 16 MiB of growth never dropped a finalized batch from `voting.log`.

**Cause.** A start wrote its checkpoint before recovery had found the finalized height.

**Fix.** Recovery writes another checkpoint if it has evicted a batch. It evicts only up to the usable height, so batches above a damaged history
stay.

**Cost.** One more small file write at a start.

**Test.** `start_drops_the_finalized_batches_from_the_voting_log`.
