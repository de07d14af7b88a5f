# A validator's memory, and its limit

## A voter

Among 400 validators, the median one grew from 262 to 908 MiB in 430 s, against a stated 500. A model-made tester read mimalloc's page headers in a voter of 587 MiB, and found 286 in use.

One ledger had voters of four builds side by side: 2 million accounts, 8,000 single transfers a second, and no aggregation. The machine was so busy that batches held about 11,000 requests, so this shows a backlog. One run.

| Voter | Resident MiB from 180 to 200 s | Page faults a second, from 40 s on |
| --- | --- | --- |
| As before: large pages, a purge every 10 to 20 minutes | 621 to 634 | 44 to 651 |
| A purge every 10 s | 501 to 565 | 1,100 to 2,500 |
| No large pages | 467 | 2 to 685 |
| Both | 362 to 404 | 800 to 2,600 |

**Large pages are off.** In mimalloc 3.3.2, `MI_ENABLE_LARGE_PAGES` is a compile-time option in `types.h`, with no run-time counterpart. Without it, a block above 64 KiB gets its own run of 64 KiB slices, which any thread reuses once it is freed.

| Way to set it | Verdict |
| --- | --- |
| A feature of `libmimalloc-sys` | There is none |
| `CFLAGS` in `.cargo/config.toml` | Rejected: `cargo install --git` ignores that file, and a builder's own `CFLAGS` replaces it |
| mimalloc 2 | Not tried: the prover's prefault follows the chunks of version 3 |
| The node's `build.rs` compiles the same source with the option | Chosen. It relies on the order of linking, so a test checks its effect |

**A voter purges only above a threshold**, which is 300 MiB and 50 bytes for each account, and then at most every 10 s. A short fixed delay would cost every validator the page faults above, which take long on some virtual machines.
The executor's thread purges, and not whichever thread allocates next. A prover keeps its freed memory as before, unless it is within an eighth of its limit.

**Request tables shrink again.** At 8,000 requests a second, a table holds about 900 ids in 2,048 buckets. hashbrown rehashes its tombstones in place only up to 896, and otherwise doubles it, which would take all tables from 57 to 114 MiB. Each sweep now shrinks a table to 1.5 times its length. That gain is computed, and was not measured alone.

**All three together**, on an idle 32-core machine. One ledger had a prover that also aggregated, and two voters of each build. The load was 8,000 single transfers a second for 205 s, with a burst of 30,000 for 2 s, and a snapshot every 600 heights. One run.

| Voters | Peak MiB up to 90 s | Up to 150 s | At the end | Page faults a second in the last minute |
| --- | --- | --- | --- | --- |
| Before | 418, 434 | 573, 561 | 605, 580, still rising | 26 to 197 |
| After | 341, 339 | 390, 406 | 391, 363 | 0 to 71 |

This does not show 12 minutes, or the links of 400 validators.

The main job on that machine, `scripts/measure-devnet --validators 4 --accounts 2000000 -- --rate 30000 --duration 20 --verify`, alternately. All its validators prove, so it shows the cost of the allocator's build, and not that of a purge.

| Build | p99, ms | Mean proof, ms | Cores |
| --- | --- | --- | --- |
| Before | 200, 235, 237 | 64, 69, 69 | 17.4, 18.4, 17.7 |
| After | 229, 223, 227 | 70, 68, 65 | 18.6, 18.5, 19.2 |

Latency and proof time are within the noise. CPU time was about 5% higher, beside 3% more batches.

## A prover

`measure_proof` with evenly drawn accounts, 8 threads and no purging, one run each. Figures are the peak beyond that of a batch of 10 transfers.

| Size class | 5 | 6 | 7 |
| --- | --- | --- | --- |
| MiB | 560 | 800 | 1,370 |

The estimate of 900 MiB was for one proof of class 6, but two ran at a time, and class 7 occurs too. A ledger of over 65,536 accounts now counts 1,500 MiB for each proof, and the limit also sets the number of concurrent proofs.
On circuit 1 the same ratio is assumed, and was not measured. The cost: with that many accounts a host of 2 GiB no longer proves, and one of 4 GiB that also aggregates runs one proof at a time.

Under a mock limit of 2,133 MiB, the lowest at which it proves 2 million accounts, a burst of 100,000 evenly drawn transfers a second took a prover with 8 cores to 2,085 MiB, in one run. That margin is thin.
Before, the same burst took one with 4 busy cores to 2,729 MiB under a limit of 1,536.

**Declining a batch of class 7 failed.** I had assumed that only a faulty leader cuts one. But with `batch_latency_ms` at 6,000, an honest leader does. The only prover declined it, and the ledger stopped for good, while the memory check passed.
A duty must be chosen at the start, where peers learn of it and `status` warns of too few provers.

`sysinfo` reports no limit if any cgroup on the path lacks `memory.max`, and never reads `memory.high`. The node now takes the lowest limit of all its cgroups, and parses their paths with `procfs-core`.
