# A quorum's pending rotation undid a revocation

**Found by** a model-made reading of key rotation, and reproduced on a devnet of feae561.

**Symptom.** `rotate-key --by-quorum` wrote a change and `transfer.key.new`, and the member then revoked or replaced its key. The change still applied, and a thief of that directory had its key. The same held for a validator key, and for a member's pending rotation after a quorum's.

**Cause.** The member and the quorum have separate sequence numbers.

**First attempt.** The change began by revoking the key, which fails for a revoked one. That needed no new format, but the change was valid again once the member had installed another key.

**Fix.** The action `use_sequence` makes the quorum's rotation take the member's next sequence number too. So of two pending key changes of a member, only the first applies, and voters check that. The replacement of an admin key lacks the action, because its thief could void it. Under notice or a freeze, that thief can void a rotation only once, by revoking the transfer key.

**Cost.** Earlier builds cannot verify the epochs after such a rotation. A member's change of any key voids it, as it voids the member's own pending changes.

**Tests.** `quorum_rotation_does_not_apply_after_a_revocation_and_an_own_rotation`, `rotation_by_the_member_or_the_quorum_voids_a_pending_one_of_the_other`, `seal_omits_a_quorum_rotation_that_a_revocation_in_it_voids`.
