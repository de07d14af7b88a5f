# A gateway's cached result did not reach its profile

**Found by** a model-made test of [an earlier fix](ops5-gateway-restores-discarded-height.md).

**Symptom.** While the validators were down, a gateway with a new profile directory answered a repeated key from its cache. `change approve` with that profile then accepted a restart below that height.

**Cause.** The profile stored only the height of a certificate that the process had verified, and a cached result needs none.

**Fix.** The submitter stores a cached result's height before it returns it. At its start it stores the cache's height, if the client knows the cache's epoch.

That height [needs its epoch too](gateway-start-in-halt-stores-discarded-height.md).

**Test.** `gateway_stores_the_height_of_a_cached_result_in_a_new_profile`.
