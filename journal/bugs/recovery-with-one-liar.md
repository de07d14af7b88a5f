# A wiped validator served no reads while one of its three peers lied

Found by a model-made fault test on real processes.

**Symptom.** A wiped validator banned a lying peer. With the reports of only two others, it stayed in recovery and answered no read.

**Cause.** Reads waited for the reports that rule S5 needs for votes.

**Fix.** After 10 s, a recovering validator that lacks only one report catches up and serves verified reads. It has then heard from as many peers as an intact validator needs at its start.

**Limit.** It cannot vote. Call it W, its honest peers A and B, and the third C. W cannot tell this from a run in which A lies, B lags, and C is honest but slow.
In that run W, A and C may have saved a height, and a vote with A and B would save another. A wiped validator and a liar are two faults of four.

**Test.** `wiped_validator_that_lacks_one_report_serves_reads_and_does_not_vote`.
