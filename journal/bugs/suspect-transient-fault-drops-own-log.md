# A disk fault of seconds removed intact pages from the own log

**Found by** a model-made tester, on real processes.

**Symptom.** After 5 s of `EIO` or `ENOSPC`, a whole segment remained only as `*.damaged`, and its heights got 410.

**Cause.** The salvage renamed the segment before it copied the intact pages, and never looked at it again. The test of the device could be answered from the page cache.

**Fix.** It copies first. Segments, snapshots and quota files that were renamed, and batches that were marked as damaged, are read again and used if the error has ended. The test of the device evicts the file from the cache first.

**Test.** `transient_read_error_loses_no_page_batch_snapshot_or_quotas` and `salvage_on_a_full_disk_loses_no_intact_page`.
