# A quorum's pending rotation undid a revocation

**Found by** a model-made reading of key rotation, and reproduced on a devnet of feae561.

**Symptom.** `rotate-key --by-quorum` wrote a change and `transfer.key.new`, and the member then revoked its key. The change still applied. The revoked key stayed out, but a thief of that directory also had the new one.

**Cause.** A revocation advances the member's sequence number, and not the quorum's.

**Fix.** The change first revokes the key that it replaces. Every release refuses to revoke a revoked key, so no rule or format changes. The holder of the admin key gains no veto, because it could revoke the new key at once anyway.

**Open.** If the member installs another key by itself, the old change is valid again. An action that names the member's sequence number would exclude that, but no released client could verify the epochs after any such rotation.

**Test.** `quorum_rotation_that_was_proposed_before_a_revocation_does_not_apply`, and the known failure `quorum_rotation_does_not_apply_after_a_revocation_and_an_own_rotation`.
