# The guide blamed validators for a restart that `audit --follow` reported

**Found** by a model-made test at 6685c0e, which restarted a ledger from a backup under a running follower.

**Result.** If the restart kept every audited height, the follower linked the new bundles and continued. If it discarded one, the follower exited with `rollback`, and again with the same `--state`.
Both are right: an audited state is gone. But the guide gave only faults of validators as the meaning, and no way to continue.

**Fix.** The guide names the restart, and the files to delete. The follower does not continue by itself, because that would hide lost transfers.

**Test:** `follower_continues_across_a_restart_unless_it_discards_an_audited_height`.
