# A rotation put a revoked key back in force

**Found by** a model-made test of key rotation and membership at 9e58f39.

**Symptom.** After `revoke-key`, `rotate-key` on a second gateway host exited with 0, and the thief's transfer was applied.

**Cause.** The command reused any `FILE.new`. The second host still had its copy from the previous rotation, and the ledger compares a new key only with the keys in force.

**Fix.** `EpochHistory::find_key_holder` searches every epoch. `rotate-key` [sets a pending key aside](keys2-rotation-installs-stolen-pending-key.md). `change apply` and `POST /v1/changes` refuse a change with a key that has been in force.

It is not a rule of the seal: an existing chain may hold such a change, and must still verify. So a faulty leader can still order one that the member's admin key has approved.

**Test.** `rotation_installs_no_leftover_key_that_may_be_stolen` and `validator_refuses_a_change_that_installs_a_revoked_key`.
