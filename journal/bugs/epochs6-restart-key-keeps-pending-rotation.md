# A key replacement in a restart left the member's pending rotation valid

**Found by** a model-made test of the [quorum's rotations](keys-quorum-rotation-survives-revocation.md).

**Symptom.** After a restart with `--replace-key`, an earlier approved rotation installed the key of the lost host.

**Cause.** The restart did not take the member's sequence number.

**Fix.** `change propose` adds `use_sequence` for each key, with the number from the restart's chain.

**Cost.** One restart replaces at most 62 keys, down from 125.

**Test.** `restart_takes_no_voided_key_and_voids_a_pending_rotation`.
