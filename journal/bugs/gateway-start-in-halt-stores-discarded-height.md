# A gateway that started during a halt left a discarded height in its profile

**Found** by a model-made reading of [an earlier fix](reads6-cached-result-not-in-profile.md), and by a model-made test at 6685c0e, in which the gateway was killed and started again during the outage. After the restart, the gateway and every command waited for that height.

**Cause.** The profile got the height of the key cache without its epoch, so it could not tell that the restart was later.

**Fix.** The client's height for the profile is a `HeightRecord`, with the epoch and, if known, the header's digest. The format of the files is unchanged.

**Open.** If the restart has also discarded the cache's epoch, and the gateway returns a cached result before it exits, the profile names an epoch that the ledger lacks.
A command cannot tell that from validators that are behind. Recording the client's latest epoch instead would make a new profile take every old restart for a loss.
Withholding the result would undo the earlier fix. The operator deletes the `verified-*` files, as after any discarded seal.

**Test:** `profile_drops_a_discarded_height_that_a_gateway_stored_during_the_halt`, and the known failure `profile_drops_a_height_of_a_discarded_epoch_that_a_gateway_stored_during_the_halt`.
