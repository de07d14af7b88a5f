# A busy leader took its own delay for a lossy link

**Found by** a model-made analysis of a run on 400 validators, in which the first leader after a power loss resigned without a logged reason.

**Cause** (inferred for that run, and shown for the rule). A probe is timed until the replica thread handles its reply, and the link check of L6 ignored how late that thread was.
Both validators on that host were also prefaulting over 1 GiB for provers that they did not need: see [the power loss](../restart-of-all.md).

**Fix.** A test counts as failed only if, during it, the leader's ticks were overdue for under `T`/8 in all, and its inbox was never left waiting for that long. Such a test does not clear an earlier
failure either, so a lossy leader on a host that pauses now and then still resigns. Every resignation logs its cause. The load guard of the second test is unchanged.

**Cost.** A leader that is both saturated and lossy no longer resigns, and is left to its followers' timers. The simulated lossy leader still resigns within 1.5 s on 48 of 48 seeds.

**Test.** `l6_leader_whose_own_ticks_are_late_does_not_blame_its_link`, `l6_leader_blames_its_link_only_once_its_own_delays_have_ended`, `cancelled_warm_up_ends_cold_and_a_finished_one_stays_warm`.
