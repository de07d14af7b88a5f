# A light member waits for one request of each heavy member

**Found** by a model-made test of the leader's queue; 8d311ee has it. Six members kept equal requests queued, each of which filled a batch. A single transfer was in the fourth to sixth batch in 16 of 26 samples.

**Cause.** Equal requests that start at one virtual time share a finish tag. Once the first is served, the virtual time is that tag, so a new request sorts behind all the others.

**Open.** No fix was built. A virtual time that follows the served start tags puts the light member first. But the queue forgets a flow when it is empty, so members with one
request at a time would then never advance the virtual time, and could starve all others. It needs the tags of idle flows too, and a run at full scale.

**Test:** `r2_light_member_passes_the_equal_requests_of_heavy_ones`, a known failure.
