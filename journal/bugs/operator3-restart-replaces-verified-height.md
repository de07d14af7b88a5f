# A restart replaced a saved height with a losing branch

Found by a model-made test of the operator's guide at feae561.

**Symptom.** A leader crashed with a QC that nobody else had. The others saved another batch at that height, and then lost their disks. The restart certified the leader's
batch without consent. The key cache still reported the lost payment as applied, and the archives no longer verified.

**Cause.** Everything outside `data_dir` took a height up to the restart's for kept. That holds for its unfinalized heights only while fewer than a quorum lose their disks.

**Fix.** The restart lists the digests of the headers that its approvals certify. A profile stores the digest of its verified header, and `approve` needs consent
unless that header is kept. Key caches, payment indexes and archives count as valid only up to the restart's last finalized height, and read the rest again.

**Cost.** A new action, `certify_heights`. A gateway that has verified one of those heights treats the restart as one that discards it, even if it is kept.

**Test.** `unfinalized_height_replaces_a_saved_one_only_with_consent_and_no_cache_keeps_that`.
