# On circuit 1, a burst of 2 s takes over 5 s to drain

**Found by** a model-made simulator test, at 30,000 transfers a second with uniform keys and the link costs of 400 validators.

**Cause.** The load nearly saturates the validators before the burst. The median one uses 1.6 to 1.7 of its 2 vCPUs, and p99 is already over the test's limit of 1 s.

**Open.** The test's limits fail on 6 of 6 seeds, with and without [the wait for a prover](slow-prover-gets-small-batch.md), after [the fix of small batches](small-batches-hide-backlog.md). Tried without a burst, on 4 simulated seeds:

| Variant | Settled p99, ms | vCPUs |
| --- | --- | --- |
| None | 991 to 1,490 | 1.6 to 1.7 |
| Twice the preferred work | 1,110 to 1,753 | 1.5 to 1.7 |
| Delayed votes stretch the interval more, up to threefold | 1,386 to 2,030 | 1.3 to 1.4 |
| `batch_interval_ms = 120` | 895 to 949 | 1.2 to 1.3 |

The longer interval helps, but its first seconds still had up to 1.1 s, and it adds latency at every lighter load. So the default stays. Circuit 2 passes.

**Test.** `load_on_circuit_1_is_stable_five_seconds_after_a_burst_of_two_seconds`, marked as a known failure.
