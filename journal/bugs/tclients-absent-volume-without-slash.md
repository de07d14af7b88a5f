# Without a trailing slash, an export still accepted an absent volume

**Found by** a model-made tester, on real processes, in the first fix of [absent volumes](leads-export-to-absent-volume.md).

**Symptom.** `history export --output DIR` wrote a file of that name below the mount point, and `prune` relied on it.

**Cause.** An absent path without a slash means a new file, and only directories were compared with the record.

**Fix.** A recorded path is refused as a file too, by `export` and `prune`.

**Test.** `absent_directory_becomes_no_archive_file_also_after_a_restore`.
