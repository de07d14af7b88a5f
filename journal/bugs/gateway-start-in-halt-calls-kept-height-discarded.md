# A gateway that started during a halt called a kept height discarded

**Found** by a model-made reading of [an earlier fix](ops5-gateway-calls-kept-height-discarded.md), and reproduced at 6685c0e. The gateway exited once after a restart that certified its profile's height again.

**Cause.** The profile stores the digest of that height's header, but passed only the height to the client. No validator could supply the header during the halt.

**Fix.** The profile passes the digest too, and the submitter compares the restart with it.

**Limit.** Without `verified-epoch-*`, a height above the key cache's cursor has no digest. The gateway cannot show that the restart keeps it, so it exits once.

**Test:** `gateway_that_starts_during_the_halt_runs_on_after_a_restart_that_certifies_its_height`.

**Known failure.** `gateway_without_a_verified_epoch_file_survives_a_restart_that_certifies_its_height`.
