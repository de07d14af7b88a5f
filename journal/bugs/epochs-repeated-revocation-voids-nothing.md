# A repeated revocation voided no pending rotation

**Found by** a model-made review after 8d311ee.

**Symptom.** `revoke-key` failed and named `rotate-key`. A rotation proposed since the first revocation still applied.

**Cause.** The rules refuse to revoke an absent key, so the member's sequence stayed.

**Fix.** For a revoked key, `revoke-key` sends one change that sets a random key and revokes it. That key is never in force. The rules are unchanged, so earlier builds verify the seal. Rules that accept a plain repeat would give a faulty member unlimited seals.

**Cost.** A repeat counts towards the member's limit on key changes. It is refused, with a warning, beyond that limit, and for a member that is frozen or under notice: the thief of an admin key could otherwise void every rotation by the quorum. That member can revoke the new key once it is in force.

**Tests.** `repeated_revocation_voids_a_pending_rotation` and `repeated_revocation_of_a_frozen_member_does_not_block_the_quorum`.
