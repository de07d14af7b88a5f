# A run was paid twice after one restart had replaced another

**Found** by a model-made test of the caches at 68ddde5c. A host followed a restart from an older backup. A restart from a newer backup restored one of its runs. Once that run was pruned, `submit` paid it again.

**Cause.** Since 68ddde5c, the payment index kept its progress through the pruned heights, although it had read them on the discarded history, and recorded no gap.

**Fix.** [That change is undone](ops8-discarded-seal-erases-pruned-payments.md): the index is emptied, records the gap, and refuses the run.

**Test:** none for the index, because that needs pruning after the second restart. The finder's script passes. [The key cache's case](cache10-second-restart-pays-key-twice.md) has a test.
