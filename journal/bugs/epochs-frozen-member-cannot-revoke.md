# A frozen member could not revoke its stolen key

**Found by** a model-made test of key rotation and membership at 9e58f39.

**Symptom.** `revoke-key` exited with 2. The stolen key kept reading accounts, and paid once the member was unfrozen.

**Cause.** A freeze barred every change of the member.

**Fix.** A freeze permits a revocation, as the notice of an admin key does. Every earlier chain stays valid. An earlier build cannot verify such a seal, so this is part of peer protocol 4, and clients upgrade before a frozen member revokes.

**Test.** `frozen_member_revokes_its_key_and_cannot_replace_it`.
