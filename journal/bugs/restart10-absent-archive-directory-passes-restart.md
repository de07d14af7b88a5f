# An absent `archive_dir` counted as empty in a restart

**Found** by a model-made test of restarts. The archive volume was not mounted, and `approve` and `apply` discarded its heights without consent.

**Cause.** The listing of a missing directory has no names.

**Fix.** Both commands refuse if the configured directory does not exist.

**Cost.** On a replacement host without archives, the operator must create the empty directory, as the refusal says.

**Limit.** [An empty directory](last12-start-recreates-absent-archive-directory.md) at that path still passes.

**Test:** `restart_is_refused_while_archive_dir_is_absent`.
