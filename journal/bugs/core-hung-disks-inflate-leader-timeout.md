# After disks had hung, finality resumed late

**Found by** a model-made test of the validator at 9e58f39.

**Symptom.** Two of four disks hung for 240 s. When one returned, finality took 8.3 s to resume.

**Cause.** Terms kept failing while the links stayed open, which multiplied `T`. A leader whose disk still hung then kept its term for that whole timeout.

**Fix.** A leader resigns once one of its writes has taken 4 `T`. The multiplier has no ceiling, because a slow ledger may need it to make progress at all.

**Test.** `l2_disk_counts_as_blocked_after_one_long_write_but_not_after_a_pause_or_many_writes`.
