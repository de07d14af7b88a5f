# A busy leader takes its own delay for a lossy link

**Found by** a model-made analysis of a run on 400 validators, in which the first leader after a power loss resigned without a logged reason.

**Cause** (inferred for that run, and shown for the rule). A probe is timed until the replica thread handles its reply, and the link check of L6 ignores how late that thread is.

**Fix.** Open, and not yet tried. A test during which the leader's own ticks were late should not count.

**Test.** `l6_leader_whose_own_ticks_are_late_does_not_blame_its_link`, a known failure.
