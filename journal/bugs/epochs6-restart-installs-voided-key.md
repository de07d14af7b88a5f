# A restart installed the key of a voided rotation

**Found by** a model-made test of the [quorum's rotations](keys-quorum-rotation-survives-revocation.md).

**Symptom.** `--replace-key` accepted a file that the member's later rotation had voided.

**Cause.** It ignored the file's sequence number, which a new host cannot read from a halted ledger.

**Fix.** The file has the time of its creation. `change propose` refuses it if the chain has a later change of that member, which its sequence number does not cover.

**Limit.** Wrong clocks and the files of earlier builds needed [a further fix](reads6-time-repair-installs-voided-key.md).

**Test.** `restart_takes_no_voided_key_and_voids_a_pending_rotation`.
