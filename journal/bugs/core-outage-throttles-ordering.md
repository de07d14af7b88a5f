# An outage of the aggregating validators slows ordering after it

**Found by** a model-made tester at 798aa2b0.

**Symptom.** Two of four validators only voted, and the other two were down for 185 s. Ten seconds after their return, payments still took up to 3.1 s instead of 0.05 s, which breaks G3.

**Cause.** Rule A8 counts the outage as a shortage of capacity, although a ledger without a quorum adds no batch. The voters ask for 5 s between batches, and that falls by only 200 ms a second.

**Fix.** Under a lag of 15 s, the interval falls with a time constant of 1 s, so 5 s becomes 250 ms in 3 s. Validators that are short of capacity never have so short a lag beside a long interval, and intervals under 200 ms fall as before.
Not counting the time without a quorum was rejected: if the others have a quorum, the interval rightly reaches 5 s, and would stay for the same 25 s after the backlog is gone.

**Test.** `outage_of_the_aggregators_does_not_slow_ordering_ten_seconds_after_it`.
