# A gateway that started on an idle ledger called a kept height discarded

**Found** by a model-made test of [the earlier fix](ops5-gateway-calls-kept-height-discarded.md). The gateway exited after a restart that certified its start height again.

**Cause.** The profile gave it a verified height without a digest, and `check_history` recorded a digest only when the height changed.

**Fix.** It also records a missing digest. It reads the header before the epoch, so that a header from after a restart cannot count as verified before it.

**Test:** `idle_gateway_runs_on_after_a_restart_that_certifies_its_start_height`.
