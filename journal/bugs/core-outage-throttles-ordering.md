# An outage of the aggregating validators slows ordering after it

**Found by** a model-made tester at 798aa2b0.

**Symptom.** Two of four validators only voted, and the other two were down for 185 s. Ten seconds after their return, payments still took up to 3.1 s instead of 0.05 s, which breaks G3.

**Cause.** Rule A8 counts the outage as a shortage of capacity, although a ledger without a quorum adds no batch. The voters ask for 5 s between batches, and that falls by only 200 ms a second.

**Fix.** Open. None has been tried.

**Test.** `outage_of_the_aggregators_does_not_slow_ordering_ten_seconds_after_it`, a known failure.
