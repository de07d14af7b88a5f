# A validator exits if a deleted active segment fills before the scan

**Found** by a model-made test of storage at dc6562b1. After `proofs/` was deleted under load, the validator exited with 1 and "cannot rename". A deleted `snapshots/` did the same at the next snapshot, with "cannot create a file".
A restart repairs both, and nothing is lost.

**Cause.** `HeightLog::append` seals a full segment by renaming it, and only the scan replaces a deleted one. `history/` uses the same code. Nothing created `snapshots/` after the start.

**Fix.** `write_snapshot` creates `snapshots/`, unless the whole `data_dir` is deleted.

An append that finds its segment deleted runs the scan's repair, and writes its entries again.

**Test:** `snapshot_is_written_after_its_directory_is_deleted`, `deleted_active_segment_is_sealed_before_a_scan` and `append_to_a_deleted_active_segment_is_durable`.
