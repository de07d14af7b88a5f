# A validator never found peers that had all moved and rotated their keys

**Found by** a model-made test of the core at 8d311ee.

**Symptom.** A wiped or long-stopped validator stayed in its old epoch, although its peers could reach it.

**Cause.** It fetched seals only from the addresses that it knew. Its peers sent their new ones, but signed with keys of epochs that it lacked.

**Fix.** A validator offers up to 32 KiB of seals to a polled peer that lacks them. The peer verifies at most one offer a second, and only while it has no links to a quorum. Calling an unverified address instead would let anyone direct a validator's connections.

**Limit.** A larger seal is not offered, and a flood of false offers can displace the true ones. The present addresses in `peers` work in both cases.

**Test.** `wiped_validator_rejoins_peers_that_have_all_moved_and_rotated_their_keys`.
`seal_with_the_approvals_of_500_members_is_offered` is a known failure. The limit stays, because it bounds the memory of each unauthenticated call.
