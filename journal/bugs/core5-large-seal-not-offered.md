# A seal above 32 KiB was not offered

**Found by** a model-made review of [the offers of seals](core5-moved-rotated-peers-unreachable.md).

**Symptom.** A wiped validator did not rejoin peers that had all moved and rotated their keys, if it lacked a large seal. With 400 members, one that admits or rekeys a few dozen is that large.

**Cause.** The peer port cut each unauthenticated request at 32 KiB, to bound the memory of 256 concurrent callers.

**Fix.** Four callers at a time may send up to 4 MiB, the size of a peer message. Address prefixes take turns, and small requests do not wait for them. An offer always has its first seal.

**Cost.** Unauthenticated requests can hold 24 MiB instead of 8 MiB, and the last offer 4 MiB.

**Tests.** `wiped_validator_rejoins_moved_peers_after_a_large_seal`, `concurrent_large_public_requests_arrive_whole` and `seal_with_the_approvals_of_500_members_is_offered`.
