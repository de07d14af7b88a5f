# A validator that is behind complains of an honest leader

**Found by** a model-made tester. Three lagging and five faulty validators of 16 replaced the leader.

**Cause.** Readiness compares only with the height at the start. A lagging validator accepts requests, cannot see them ordered, and reports them as overdue.

**Fix.** Open, and not yet tried. The simulator did not show it after a pause of 30 s or a partition of 60 s, so the test uses real processes.

**Test.** `validator_that_is_far_behind_is_not_ready`, a known failure. It shows the readiness, and not the replacement that follows.
