# A key was paid twice after one restart had replaced another

**Found** by a model-made test of the caches at 68ddde5c. A gateway on a pruned ledger followed a restart from an older backup. A restart from a newer backup restored one of its keys, and a repeat paid it again.

**Cause.** Since 68ddde5c, the key cache kept its progress through the restart's height, although it had read those heights on the discarded history. After a pruned response, it skipped them.

**Fix.** [That change is undone](ops8-discarded-seal-erases-pruned-payments.md): the cache is emptied and read again. It then refuses keys that may be in pruned history, until a validator imports the archives.

**Test:** `key_that_a_second_restart_restores_is_not_paid_again`.
