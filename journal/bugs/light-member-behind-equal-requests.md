# A light member waits for one request of each heavy member

**Found** by a model-made test of the leader's queue; 8d311ee has it. Six members kept equal requests queued, each of which filled a batch. A single transfer was in the fourth to sixth batch in 16 of 26 samples.

**Cause.** Equal requests that start at one virtual time share a finish tag. Once the first is served, the virtual time is that tag, so a new request sorts behind all the others.

**Open.** A virtual time that follows the served start tags puts the light member first. But the queue forgets a flow when it is empty, so members with one
request at a time would then never advance the virtual time, and could starve all others.

A second rule was built: the virtual time advances by the served cost divided by the number of flows, and stays between the served start tag and the highest served finish tag.
This test then passed, and flows with one request at a time kept to their share. But in the simulator, `small_leader_keeps_its_term_while_clients_repeat_small_requests_at_every_validator`
then replaced an honest leader on seed 0. The cause was not found. That is worse than this delay, so the change was undone.

**Test:** `r2_light_member_passes_the_equal_requests_of_heavy_ones`, a known failure.
