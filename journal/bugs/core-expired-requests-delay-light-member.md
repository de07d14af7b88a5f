# A heavy member's expired requests delayed a light member

**Found by** a model-made test of the validator at 9e58f39.

**Symptom.** A light member's transfer was left out of two batches.

**Cause.** Dropping an expired request advanced the fair queue's virtual time to that request's position, so new requests queued behind the backlog before it.

**Fix.** Only a request that is served advances the time. A flow keeps its last finish tag while it has any item, so its order survives a drop.

**Test.** `r2_expired_requests_of_a_heavy_member_do_not_delay_a_light_one`.
