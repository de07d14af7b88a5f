# A validator never found peers that had all moved and rotated their keys

**Found by** a model-made test of the core at 8d311ee.

**Symptom.** A wiped or long-stopped validator stayed in its old epoch, although its peers could reach it.

**Cause.** It fetched seals only from the addresses that it knew. Its peers sent their new ones, but signed with keys of epochs that it lacked.

**Fix.** A validator offers a polled peer the first seal that it lacks, and more up to 32 KiB. The peer verifies at most one offer a second, and only while it has no links to a quorum. Calling an unverified address instead would let anyone direct a validator's connections.

Each offer first replaced the one before, so a flood displaced the true ones. Now up to 64 address prefixes have one offer each, and are verified in turn.

**Limit.** A flood from over 64 prefixes, or from a peer's own, still delays a true offer. No credential tells them apart, since the validator knows no current key. The present addresses in `peers` still work then.

**Test.** `wiped_validator_rejoins_peers_that_have_all_moved_and_rotated_their_keys`.
A [large seal](core5-large-seal-not-offered.md) needed a further fix.

`false_offer_does_not_displace_a_valid_seal` covers the flood.
