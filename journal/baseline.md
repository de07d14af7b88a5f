# Baseline

The tag `baseline` is commit `13e947a`. Hardware: a quiet 32-core AMD EPYC (Zen 3, AVX2). It ran alternately with
`7a11f48`, three times each, with the defaults and no warm-up:

```console
$ silverbrook devnet --dir D --validators 4 --accounts 2000000
$ silverbrook bench --cluster D --rate 10000 --duration 60 --verify
$ silverbrook bench --cluster D --rate 30000 --duration 15
```

| Figure | `baseline` | `7a11f48` | Ratio of medians |
| --- | --- | --- | --- |
| p50 at 10,000/s, ms | 453, 380, 374 | 330, 318, 315 | 0.84 |
| p99 at 10,000/s, ms | 1,166, 703, 686 | 571, 521, 545 | 0.78 |
| Longest aggregation lag at 10,000/s, s | 15, 7, 9 | 9, 9, 9 | 1.0 |
| Aggregation lag at the end of that load, s | 3, 4, 3 | 2, 3, 3 | 1.0 |
| p99 at 30,000/s, ms | 4,474, 4,595, 3,016 | 6,451, 4,880, 6,075 | 1.36, worse |
| CPU time of the whole run, core-s | 2,050, 1,963, 1,977 | 1,730, 1,714, 1,728 | 0.87 |

Every transfer was saved, and the replay agreed in all six runs. Both commits missed 2.5 s at 30,000/s because of the
batch interval: see [single-machine-measurements.md](single-machine-measurements.md). No later commit has been timed
alternately with the baseline.

With 100 validator processes, 50,000 accounts and 3,000/s for 14 s, the baseline saved all 42,000 transfers at a p99 of
1,399 ms (`105cf5f`: 1,208 ms; one run each). Votes and certificates were 4.6n messages per batch.

On a 32-core Zen 5 with AVX-512, one run each: the baseline had a p99 of 760 ms at 10,000/s for 60 s, and 2,598 ms with 100 validators at 3,000/s
for 12 s (4.4n votes and certificates per batch). The replay agreed with both.
