# A damaged batch at the newest snapshot's height prevented every start

**Found** by a model-made test of the core at 6685c0e. After one flipped bit, each start exited with 1 and "still fetching height 8".

**Cause.** Recovery reads the batches after the snapshot, and those of the last 120 s. The read store also needed the certificate at the snapshot's own height, to check its root. Tests with a shorter history never differed.

**Fix.** Without that certificate, the read store replays the later batches and checks the root at their end. The damaged height is then an ordinary gap, which peers fill.
Rejecting the snapshot instead would have cost a state sync, or on a pruned sole validator the ledger.

**Test:** `validator_starts_although_the_batch_of_its_snapshot_is_damaged`.
