# After an outage, the leader kept proposing a batch that was too old

**Found by** a model-made test with recorded faults at 9e58f39.

**Symptom.** When the quorum returned after more than 6 s + `T`, nothing was finalized for another `T` + `D`.

**Cause.** Rule O3 forbids a vote for the batch that was in flight, and the leader cannot withdraw it. Followers still gave the leader the grace period after an outage, and then its whole deadline.

**Fix.** A validator complains once a proposal that is too old has had no QC for `T`/2 of observed time. That wait lets votes arrive that were sent before the outage, so a leader that can continue keeps its term.

The first draft of the test required finality within 2 s. After a pause of 100 s, two seeds took 2.3 s. In the one that was traced, the next term began after 0.8 s, and the two provers that had been paused answered late. The test now bounds the start of that term, and requires the promised 5 s of finality.

**Test.** `leader_whose_proposal_an_outage_has_outlasted_is_replaced_within_the_leader_timeout`.
