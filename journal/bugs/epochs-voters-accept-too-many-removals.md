# Voters accepted a seal that removes too many validators

**Found by** a model-made reading of changes at 8d311ee, and confirmed by a unit test.

**Symptom.** A faulty validator could have a change ordered that exceeds the limit on removals, if a quorum had approved it. The removed validators may then alone hold the last heights.

**Cause.** Only the commands and `POST /v1/changes` checked the limit, because seals of release 2 may exceed it and must still verify.

**Fix.** The leader checks it for a forwarded change, and each voter for a proposed seal. Finalized heights, the epoch chain and `history verify` do not.

**Test.** `leader_and_voters_refuse_too_many_removals_but_a_finalized_seal_verifies`.
On four real validators, one built without the check was banned as leader and as forwarder, and the others went on saving. Four such validators sealed the change.
