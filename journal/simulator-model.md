# A simulator that shows the collapses

## Problem

On 400 real validators, junk provers, a burst without faults and collusion each replaced honest leaders and caused delays of 10 s or more.
The simulator showed none of that. It had no shared CPU, no incoming bandwidth and no size classes. At 30,000 transfers a second it also
took 16 core-seconds per simulated second, too much to tune against.

## Model

Threads are virtual clocks that stretch while more are runnable than there are cores. Links wait for all earlier work, which enforces the
budget, but each peer's lane has a guaranteed share. Proofs get the idle time. An event for each time slice would be exact, and far slower.

The first link cost was the tunnel's fitted 34 µs a frame, with 14 ms per MB, because a small machine can borrow its neighbour's vCPUs.
That gave rounds of 65 ms, against 100 real ones. With the links' own cost added, 50 µs and 19 ms, nothing else was fitted. The
descheduling is an assumption, and not a measured trace.

Each row is one run of each, with 400 validators and the replica of 3df3f67. The simulated junk and collusion runs have the fixes of its halts.

| Case | Real | Simulated |
| --- | --- | --- |
| Steady, circuit 1 | p50 546 ms, p99 707 ms, 55 Mbit/s | 580 and 730 ms, 54 Mbit/s |
| Steady, circuit 2: each second's p99 | 640 to 810 ms | 548 to 650 ms |
| Burst with uniform keys, circuit 1 | p99 14.3 s; 3 honest leaders replaced | 24 s and 5, at 100 validators of weight 4 |
| Junk provers, circuit 1 | Median 11.3 s; 14 changes in 44 s | Median 1.3 s, p99 5.0 s, no second under 1.8 s; 5 changes in 20 s, 2 of honest leaders |
| Collusion, circuit 1 | p99 9.6 s; 20 changes in 80 s | p99 6.6 s; 5 changes in 20 s, 2 of honest leaders |
| Crashes, circuit 2 | Late p99 5.5 s; 5 changes | 1.6 s; 2 changes. At 100 of weight 4: 1.4 s; 3 changes |

So the model fails in the same ways, but is milder under junk and crashes. Leave slack when tuning against it.

## Speed

| Change | Core-seconds per simulated second |
| --- | --- |
| Before: a third was BLAKE3, and a sixth the allocator | 16 |
| Shard checks, decoding, lane tables and jobs computed once; frames decoded once; 300 requests a second instead of 1,000; shards read every 5 ms | 3.7, with the start |
| The same with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` and one padded arena | 3.2, and 2.2 over a run of 14 s with crashes |
| 100 validators of weight 4 | 0.45 in that run |

The second row's changes were not timed apart. The remaining profile is flat: no function has over 5%, and one that only indexes a table has 3%, so
it is cache misses. Running each machine for 10 ms at a time would help, but needs that much latency on every link. Scaling operations or
bytes down was rejected, because the replica's limits count them.

## Restored tests

Each loosened test has its first limit and workload again, on the new machines. Clients of tests fail over after 1 s again. The throughput
assertion at 200 requests a second could not see lost capacity, and became a test at 90,000 transfers a second. The worst minute is now one of three.
