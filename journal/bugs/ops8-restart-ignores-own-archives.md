# A restart discarded archived heights without consent

**Found** by a model-made test of the operator's tools at 6685c0e. All disks were lost, and the archives were newer than the backup. `history import`, `approve` and `apply` passed without a word.

**Cause.** The evidence of rule D3 omitted `archive_dir`, and `import` skipped heights above the history silently.

**Fix.** `approve` and `apply` compare each file in `archive_dir` with the restart. Heights that follow this restart, or that an earlier one has discarded, do not count. The name of an unreadable file
stands for its heights. `import` names the heights that it omits.

**Limits.** A restart still cannot keep a height that only an archive holds, because an archive has no proofs. Archives outside `archive_dir` are no evidence.

**Cost.** Both commands read the header of every archive, which was not timed. They refuse if the directory cannot be listed, and wait if its volume hangs; unset `archive_dir` then.

**Test:** `restart_below_an_archived_height_needs_consent_once`.
