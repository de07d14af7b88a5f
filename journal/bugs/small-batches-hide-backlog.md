# Small batches hid a backlog after packet loss

**Found by** a model-made simulator test, which was then marked as a known failure. Five seconds after 2 s of 40% packet loss, p99 was up to 2.5 s, against a limit of twice the earlier one.

**Cause.** The leader estimated the time to fill a small batch from the batches that it had cut. Small batches are paced, so they never showed that more was arriving than they carried.
After the loss the quorum kept up again, and the leader cut small batches until it ran out of fast provers.

**Fix.** The leader counts the operations that arrive between cuts, and their time, in two decaying sums. Both restart when the quorum ceases to keep up.

Simulated with 100 validators that have the link costs of 400. The times are the median and the worst of the seeds, in ms.

| Estimate | Seeds that fail | p99 after the loss | p99 before it | Honest leaders replaced |
| --- | --- | --- | --- | --- |
| From the cuts | 10 of 48 | 1,015; 1,690 | 601; 854 | 0 |
| An average of each interval's fill time, from arrivals, with [a wait for provers](slow-prover-gets-small-batch.md) | 3 of 24 | 596; 919 | 586; 1,462 | 1 |
| **The two sums** | 0 of 48 | 630; 939 | 624; 891 | 0 |
| That, with the wait as it was fixed, on a later commit | 0 of 48 | 602; 850 | 631; 795 | 0 |

The average failed because one interval set its first value, and because a mean of quotients overstates the fill time. Small batches then began under a load that they do not carry.

**Cost.** The p99 before the loss rose by 4%. With 16 validators and CPU steal, a crash and collusion failed the same gates as before on 48 seeds each, and their mean p99 changed by under 0.2%.

**Tests.** `o5_backlog_behind_paced_small_batches_restores_the_interval`, and `load_that_is_stable_before_a_trigger_of_two_seconds_is_stable_five_seconds_after_it`, which is no longer ignored.
