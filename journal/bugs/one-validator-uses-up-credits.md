# One validator could use up the leader's credits

**Found by** a model-made tester, by reading. A unit test confirmed it; it was not shown on real validators.

**Symptom.** A member's burst got no credit, and waited for its window to grow.

**Cause.** The leader granted what its whole queue lacked of 8 full batches. One validator may queue 5, and a merger 10.

**Fix.** The queue is fair, so a long backlog does not delay a short one. For a validator that has less than its share queued, every longer backlog now counts as one share (rule R1).
A limit for each validator would only have raised the number of faulty ones that it takes. A faulty third of 400 still leaves no credit, as 133 honest members with a backlog would.

**Test.** `r1_validators_with_full_accounts_leave_credit_for_one_with_a_short_queue`.
