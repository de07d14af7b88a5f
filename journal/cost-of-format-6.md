# What the fixes of format 6 cost

The fixes add a rules version, evidence for negative answers and shares of each server. The question was whether the main job became slower.

Commit 860976d6 ran alternately with 798aa2b0 on one idle machine with 32 vCPUs. Every run saved all 750,000 transfers, and its replay agreed.

```sh
scripts/measure-devnet --validators 4 --accounts 2000000 -- --rate 30000 --duration 25 --verify
```

| Commit | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| 798aa2b0 | 143, 154, 143 | 204, 262, 222 | 17.6, 20.1, 18.1 |
| 860976d6 | 146, 154, 151 | 238, 236, 216 | 18.0, 19.7, 18.2 |

The new figures lie within the old ones' range. An earlier series of four pairs kept only the validators' mean time from submission to saving:
139, 302, 143 and 190 ms before, against 139, 138, 151 and 138. The two slow runs had CPU steal.

The replica has two changes, to a follower's queue and to readiness after a sync. With 400 simulated validators, `case crash junk-proofs colluding --steal 100 --duration 20 --seeds 4 --library-clients`
prints identical results before and after them: a settled p99 of 1.23 to 1.36, 1.25 to 1.92 and 1.28 to 1.71 s, and no honest leader replaced.

Not measured: the gateway, the commands, grants, and more than four real validators. [Negative answers](negative-answers.md), [the payment check](one-payment-check.md) and [last copies](last-copies.md) give their own costs.
