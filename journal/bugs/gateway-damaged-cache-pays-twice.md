# A restored or damaged key cache paid keys again

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** After a catch-up of 70,000 keys, a restore that mixed older tables with a newer journal, or one flipped bit in a manifest, left a ready
gateway that paid every retry again.

**Cause.** A large write went into a table and its cursor into the journal, so the chain of cursors did not cover the table. lsm-tree stores its
manifest's checksum but never reads it, and deletes the tables that a manifest omits.

**Fix.** The cursor is in the same table or batch as its keys, and a new cache starts with a cursor in its first table. Any lost write then leaves an
older cursor, from which the ledger is read again, with the daily totals recounted. The manifests are checked before fjall opens them, under a lock of
the cache's own. A cache of an earlier release may already lack keys, so it reads the kept history once more. It keeps its keys meanwhile, because
those of pruned history cannot be read again.

A first version skipped that read if any of the lane was pruned. A model-made test then paid a kept key again, and had release 2's keys taken for the preview's.
Only the pruned links are now skipped, which `legacy_cache_reads_the_kept_part_of_a_pruned_lane_again` shows.

**Cost.** One more read of the lane after the upgrade, as long as a rebuild. For pruned heights, a cache of an earlier release is trusted as it is.

**Test.** `journal_that_is_newer_than_the_tables_leaves_no_cursor_without_its_keys`, `flipped_bit_at_any_byte_of_a_manifest_is_found`.
