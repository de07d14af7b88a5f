# A deleted `history/` stopped a validator that had a sealed segment

**Found** by a model-made test of storage at a4bd6e40. The validator exited with 1 within seconds, and a restart repaired it.

**Cause.** A read found the segment missing, and the backfill wrote its copy before the scan had created the directory.

**Fix.** The backfill of batches and of proofs creates the directory too.

**Test:** `backfill_creates_the_deleted_directories_before_a_scan`.
