# Baseline

The tag `baseline` is commit `13e947a`.

## Against `1bbe1a9`

Hardware: a 32-core AMD EPYC virtual machine (Zen 3, AVX2) that ran nothing else. The two commits ran alternately, three
times each, the baseline first:

```console
$ cargo build --release --locked --bin silverbrook
$ scripts/bench-devnet --validators 4 --accounts 2000000 --base-port 17200 -- \
    --rate 30000 --duration 40 --timeout 30 --verify
```

The script is the same in both commits. It waits for the genesis proof and sends 3,000/s for 2 s before the measured load.
Each commit uses its own devnet defaults, so the ratios include the retuned batch interval and prover count.

| Figure | `baseline` | `1bbe1a9` | Ratio of medians |
| --- | --- | --- | --- |
| p50, ms | 2,455, 2,183, 2,108 | 497, 535, 463 | 0.23 |
| p99, ms | 7,223, 4,728, 3,105 | 1,201, 1,400, 707 | 0.25 |
| Worst member's p99, ms | 7,230, 4,770, 3,110 | 1,204, 1,402, 709 | 0.25 |
| Longest stall, ms | 3,351, 1,984, 2,029 | 635, 605, 488 | 0.30 |
| Saved per second | 29,002, 29,172, 29,008 | 29,653, 29,656, 29,673 | 1.02 |
| CPU time of the whole run, core-s | 1,324, 1,316, 1,311 | 974, 1,034, 918 | 0.74 |
| Aggregated height / finalized height after the replay | 114/153, 138/177, 144/183 | 160/181, 160/179, 168/180 | |
| Batches not yet aggregated then | 39, 39, 39 | 21, 19, 12 | 0.49 |

All 1.2 million transfers were saved, and the replay agreed, in all six runs. The p99 of each commit varies by a factor
of two, but the two ranges do not overlap. `1bbe1a9` missed 1 s in two of three runs. A run of 40 s does not show whether
aggregation sustains this rate on this processor.

## Against `7a11f48`

Hardware: a quiet 32-core AMD EPYC (Zen 3, AVX2). The two commits ran alternately, three times each, with the defaults
and no warm-up:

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
batch interval: see [single-machine-measurements.md](single-machine-measurements.md).

## Single runs

With 100 validator processes, 50,000 accounts and 3,000/s for 14 s, the baseline saved all 42,000 transfers at a p99 of
1,399 ms (`105cf5f`: 1,208 ms; one run each). Votes and certificates were 4.6n messages per batch.

On a 32-core Zen 5 with AVX-512, one run each: the baseline had a p99 of 760 ms at 10,000/s for 60 s, and 2,598 ms with 100 validators at 3,000/s
for 12 s (4.4n votes and certificates per batch). The replay agreed with both.
