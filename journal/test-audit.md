# Audit of deleted and changed tests

A model-made audit after the replica was rewritten. Of the preview's 857 test names, 94 were gone, and 52 other tests had lost a number or an assertion.
It compared the simulator's, the proofs' and the commands' tests with their successors by their text, and the mempool's and the prover scheduler's mostly by name.

| Finding | Action |
| --- | --- |
| Most were renamed with their rule, or tested a removed mechanism | None |
| The follower's loss report (B2) had no test | Its state is a type again, with both tests |
| The budgets were tested at 400 validators, instead of 4, 16, 400 and 1,024 | Restored. They pass |
| The monitor had lost the cases of a reverted batch, of a new leader's old batch, and of a leader that is late between timely moments | Restored with the next change of the monitor |
| The prover scheduler had lost the search for the fastest prover | Restored with the next change of the scheduler |
| The determinism test had stopped comparing heap sizes, because the request table drew its hash key from the operating system | The key derives from the replica's secret seed, and the test is as before. It passed 424 times in a row |

Left as they are:

- `bounds.rs` replaced a passing test by a stricter one, which was then marked as a known failure. While it is ignored, nothing checks the earlier limits.
- Three tests of `collusion.rs` got smaller proofs or only large machines, beside more seeds or a tighter limit.
- A leader that keeps the delay bound while it orders only overdue requests of one validator need no longer be replaced.
- The standard hash maps of the mempool also have random keys. Their growth can depend on the key, but did not in those runs.

## Second audit

A model-made audit of the tests that changed after c26e089, by a model that had written none of the changes. A replacement must be as strict as the original.

| Commit | Change | Action |
| --- | --- | --- |
| 3a266f7 | P8 counted only a client's first failover. Of 2,800 runs, 11 then failed instead of 52 | Restored |
| 3a266f7 | G3's clock restarted for each sleeping leader. That gave each a further 10 s, where the gate gives it 1.5 s and requires that the backlog stays gone | Restored. Of 100 seeds each, 43 of `sleeper` and 4 of `mixed` fail |
| db6cb81 | Two tests of a stopped leader left the detection time out of their limits | Restored as known failures. The variants remain as further tests |
| a968eca | With junk shards, the limit of 3 s from a client's first call became 1 s from the first honest validator | Both are asserted. The original passes on its one seed, and is a known failure on 12: 4.8 s in 1 of 24 runs |
| a968eca | The test of six slow leaders stopped asserting when each complaint comes | Asserted again. It is 4.5 s, where the replaced rule took 3.0 s |
| cf7a6f4 | A client's backlog was submitted in order instead of concurrently. That hid a failure: 13 of 20 requests were copied to a second validator in 8 of 10 runs on a loaded machine | Restored as a known failure. The test with a silent validator runs both orders, and passes |
| 33d5aca | The lateness that draws no complaint fell from 40% to 35% | Restored. It passes |
| 601c182 | The forged certificate goes to a replica, which must ban its sender. That is stricter, but the case of the next height was gone | Restored. It passes |
| 056fae2 | Exact counts of provers became "at least 5", and the return of trust lost its assertion | Both are exact again, with the values of the present rule V3 |
| 056fae2 | The bound on the rate of proofs covers only those that finality leaves unused. So [early batches](epochs.md#review-of-early-batches) later had none | Fixed, with a test |

The figures for 2,800 runs predate the restoration: that sweep recorded the wait by both measures, and only `sleeper` and `mixed` have sleeping leaders.
Those two ran again on 100 seeds, and the other kinds on 10. Of the latter 260 runs, 3 exceeded the wait, and none missed G3.

Left as they are:

- 33d5aca gave the batches of a test of L3 their QC, because L4 would now complain first. Its expected times are unchanged.
- 574751e routes all shards through the leader's site. Its test silences one other site, where the earlier one silenced three, the leader's among them.
- f803ac1 trusts the request filter before it has the newest batch. The notifier inserts a batch before it wakes the waiters, so none misses one.
- The others moved, got stricter, or took the values of a changed rule.
