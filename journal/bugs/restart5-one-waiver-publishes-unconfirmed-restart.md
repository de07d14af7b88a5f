# One member's consent published an unconfirmed restart

Found by a model-made test of restarts at b2454a3.

**Symptom.** The ledger waited for the only holder of a saved height, and one member had given `--without-validator`. A command reported that height's transfers as lost, and cached the restart.
After the restart from the holder, which kept them, the profile exited with 2.

**Cause.** `/v1/epochs` answers once the validator is ready, and that one was ready as soon as it had used its permit, while the others still waited.

**Fix.** After a restart, a validator becomes ready only once a quorum has voting records, or it has seen a certificate of the new epoch. Until then it keeps asking its recovering peers for reports. The rules for voting are unchanged.

**Cost.** A validator may become ready one query later. One that may vote serves no reads while fewer than a quorum may.

**Test.** `consent_of_one_member_does_not_publish_an_unconfirmed_restart`.
