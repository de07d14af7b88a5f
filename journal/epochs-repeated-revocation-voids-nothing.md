# A repeated revocation voids no pending rotation

**Found by** a model-made review after 8d311ee.

**Symptom.** `revoke-key` fails and names `rotate-key`. A rotation proposed since the first revocation still applies.

**Cause.** The rules refuse to revoke an absent key, so the member's sequence stays.

**Open.** No fix was tried. Accepting it changes the validity of seals, and revocations have no rate limit.

**Test.** `repeated_revocation_voids_a_pending_rotation` is a known failure.
