# A refused update deleted a backup's restart

**Found** by a model-made test of d514b614. A later restart had discarded some of the backup's heights. `backup create` refused, but had already removed the seal of the first restart.

**Cause.** The superseded restart was removed before the histories were compared.

**Fix.** It stays in a backup that holds discarded heights.

**Test:** `backup_that_is_refused_for_discarded_heights_keeps_its_restart`.
