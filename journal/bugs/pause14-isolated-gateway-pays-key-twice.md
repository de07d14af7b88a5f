# A gateway that is cut off during a restart pays a key twice

**Found** by a model-made test of [the fix for a paused gateway](final13-paused-gateway-pays-key-twice.md), at af7173e. A restart discarded the gateway's height, a standby paid its keys, and the gateway paid them again when its network returned. So did one that was paused with a signed request, and so did `transfer --key` and `submit`. It showed in 9 of 10 runs with 6 to 15 s of isolation, and in 1 of 31 with 30 s or more.

**Cause.** A `checked_height` names no epoch. The guard after a pause shows only that the process ran, not that a validator answered, and it does not cover a request that is sent again.

**Open.** No further fix was built. Signing only after a recent answer would narrow it. A signed request can be in transit for as long as it is valid, so only validators can exclude it: the request would have to name the epoch of its check, which changes its format.

**Test:** the known failure `request_that_was_signed_before_a_restart_pays_no_key_again`. No project test has the partition.
