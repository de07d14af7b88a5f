# An archive's heights that a restart had certified counted as discarded

**Found** by a model-made test of the operator's tools at 8d311ee. After a restart at height 9 with unfinalized heights, `history export` reported 7 as its last height,
and each repeat exited with 1 until the next transfer.

**Cause.** An archive that ends before the restart's epoch lacks the restart, so readers cut it at the last height that had been finalized before.

**Fix.** A reader compares the archive's later headers with the digests that the restart lists, and keeps those that match. Adding the restart to the archive was rejected:
it would not repair existing files, and would spread a restart that may still be superseded.

**Cost.** Opening an archive that overlaps those heights reads its frame headers up to them.

**Test:** `archive_keeps_exactly_the_heights_whose_headers_a_restart_has_certified`.
