# Sizing a devnet on one machine

**Problem.** The devnet's defaults came from estimates for an AVX-512 machine. On a quiet 32-core machine with AVX2 only,
4 validators at 30,000 transfers/s had a p99 of 4.9 to 7.8 s, against a target of 2.5 s.

**Probable cause.** A proof's cost depends on its size class, not on how full it is. An interval of 146 ms gives 4,400
transfers per batch, which about half fills class 5. The provers fall behind, the batches grow, and backups duplicate
overdue proofs: 49 proofs for 39 batches. An interval of 240 ms gives 7,200.

One run each of `105cf5f`: `scripts/measure-devnet --validators 4 --accounts 2000000 OPTIONS -- --rate 30000 --duration 16`.

| Interval, ms | Other changes | p50, ms | p99, ms | Mean proof, ms | Batches | Proofs |
| --- | --- | --- | --- | --- | --- | --- |
| 146 | None: 4 provers of 16 threads | 4,783 | 7,804 | 2,423 | 39 | 49 |
| 240 | None | 832 | 1,501 | 654 | 68 | 69 |
| 240 | 32 threads, at most 4 unproved batches | 1,167 | 2,053 | 884 | 59 | 60 |
| 240 | At most 8,000 operations, proof timeout 4 s | 950 | 1,373 | 708 | 70 | 71 |
| 240 | 2 provers, proof timeout 4 s | 615 | 1,080 | 447 | 68 | 69 |
| 400 | Proof timeout 4 s | 1,080 | 1,735 | 805 | 41 | 42 |

Other tenants took CPU time from the first four runs (about 2 cores on average) and almost none from the last two, so
the gains of the thread count and of the pool size are uncertain. The interval's gain is not: three other runs at 146 ms
with little such loss gave 4.9 to 6.5 s.

**Choice.** `BATCH_FIXED_CORE_MS` rose from 1,500 to 2,500, so 32 cores give intervals of 240, 256 and 375 ms at 4, 16
and 100 validators. At most half of a host's validators prove, with at most 16 threads each. The proof timeout stays.

**Cost.** A longer interval adds about half of the difference to the median latency at low load. That was not measured,
and neither were the resulting defaults as a whole: the confirming runs returned no result in time.

**Audit.** Bundles of 10 and 1,000 batches with 400 members, from the `create_bundle` example's real proofs, were 534,294
and 532,950 bytes. On a Zen 5 machine with a load average of 18, 21 runs of `audit` each took a median of 30 and 34 ms, and
at most 97 and 99 ms, process start included.

## Stalls on a machine with slow page faults

Seven runs of `measure-devnet` on a Zen 5 virtual machine (4 validators, 30,000/s for 60 s, commits 1bbe1a9 and 67a8a20) had a p99 of 1.1, 13.5, 10.8, 16.9, 23.3, 13.4 and 13.2 s, with stalls of 4 to 11 s.
Between stalls, the p99 per 5 s was about 0.43 s. Other work overlapped several of them, so I first blamed that, and then the prover schedule. The last run had the machine to itself.
There, all cores spent 35 s in the kernel while the validators prefaulted 8 GB, and the stall coincided with another 15 s of that. Sixteen Python processes that only touch fresh memory then
got about 4 GB in 4 s and did not finish 32 GB in 25 s, with 90% of the samples in the kernel's page clearing. So the host was restoring pages slowly.
I did not confirm that for the three stalls in mid-run. The same build had none on a machine that keeps its memory (baseline.md).
The validator made it worse by growing from 2 to 5 GB under load.

Sampling resident memory and kernel time every 2 s then showed that the stalls were periods of growth. A test program got about 80 MB/s of fresh memory
per thread from that host, and 350 to 500 MB/s from 16 threads. A thread that waits for the host keeps its virtual core, so a low priority does not help.

| Build, 4 validators at 30,000/s, one run each | Growth of a validator under load | p99 |
| --- | --- | --- |
| 2 GiB prefaulted, and `ready` printed meanwhile | 2.9 to 4.5 GB | 37 s |
| 3.5 GiB on a prover that also aggregates, and `ready` only afterwards | 0.65 to 0.85 GB | 12.9 s |
| The same in blocks of 1 MiB instead of 8 | Under 30 MB | 1.14 s |

I had expected the second row to be the fix. mimalloc adds a header to an 8 MiB block and places no block across a 32 MiB boundary, so three fit and a quarter of each region stays
untouched. It later hands out those gaps as readily as mapped memory. The earlier prefault had the same flaw, which a test now catches.

Run alternately on that machine, beside other work, 40 s each:

| Commit | p99, ms | Longest stall, ms | From start to the load, s |
| --- | --- | --- | --- |
| 2be88dc | 21,530, 23,763, 1,617 | 10,946, 9,043, 923 | 22, 4, 3 |
| 9af64ea | 2,079, 454, 1,118 | 869, 479, 565 | 16, 11, 26 |

**Cost.** Such a validator holds 4 GB while idle, where it held 2.4, and `ready` took up to 52 s on that host. On other virtual machines it took under 2 s. The prefault stops
when less than a quarter of the machine's or the container's memory is available, and when a proof is due. In a cgroup of 6 GiB, that devnet peaked at 4.9 GiB and served a transfer.

**Not solved.** 16 validators at 30,000/s on that host still collapsed after 15 s, in both runs. Aggregation workers that are not provers start cold, their faults take the cores,
proofs become overdue, and then every validator starts to prove, cold. The second of those runs gave aggregation jobs and the prefault 4 threads each. It was no better, so I dropped that change.

On a dedicated 32-core machine with AVX2 only, which keeps its memory, the change made no difference beyond noise. From a cold start and alternately, 2be88dc had a p99 of 8,626, 1,529 and 1,885 ms,
and 243ffc4 of 6,449, 2,849 and 1,466 ms. Both used 22 to 24 cores, and the vCPUs waited for the host for about 4 more. The two slowest runs were the machine's first, and made a quarter more proofs than batches.
