# Comparison with HotStuff

The question: what does a proof per batch cost in latency, and does keeping one leader until it fails help when a third
of the nodes are down? The reference is [asonnino/hotstuff](https://github.com/asonnino/hotstuff) at commit `082d36d`,
which changes its leader every round. It only orders opaque bytes. Silverbrook (`1bbe1a9`) also checks request signatures,
executes, proves and returns receipts.

With no fault, hotstuff's p50 is about 28 times lower, and it uses fewer cores. With 5 of 16 nodes down, Silverbrook's
median p99 is 0.09 to 0.42 of hotstuff's, depending on how the nodes fail.

## Method

16 nodes on the loopback interface of one 32-core AMD EPYC virtual machine (Zen 5, AVX-512), with 30,000 transactions a
second for 20 s. The systems ran alternately, three times per case, each time on a new cluster. The machine was at least 94%
idle in the second before each run.

| | hotstuff | Silverbrook |
| --- | --- | --- |
| Build | Release, `benchmark` feature; three listeners changed from 0.0.0.0 to 127.0.0.1 | Release, default features |
| Settings | Timeout 1 s, batches of 15 kB or 10 ms, 4 Tokio threads per process | Devnet's defaults: leader timeout 1 s, 2 provers |
| Load | Its own client: 128 B each, a burst every 50 ms, to live nodes only | 2 million accounts, Zipf 0.99, no warm-up; clients of down validators fail over |
| Latency | From sending to the first commit on any node; 20 samples a second per client | From the scheduled send time to the verified receipt; every transfer |
| Wait after the load | 3 s; 9 s with nodes down | Up to 30 s |
| 5 never started | Consecutive in leader order | Indices 11 to 15, which the genesis root scatters over the leader order |
| 5 killed (SIGKILL) or stopped (SIGSTOP) as the load begins | Consecutive in leader order | The current leader and the next four indices |

```console
$ silverbrook devnet --dir D --validators 16 --accounts 2000000    # Add `--only 0-10` for "never started".
$ silverbrook bench --cluster D --rate 30000 --duration 20 --timeout 30 --verify
```

## Results

Each cell lists the runs in order. "Busy cores" is the whole machine during the load, clients included.

| Nodes down | System | p50, ms | p99, ms | Longest stall, ms | Committed per second during the load | Busy cores |
| --- | --- | --- | --- | --- | --- | --- |
| None | hotstuff | 15, 12, 13 | 1,019, 29, 646 | 1,051, 38, 730 | 29,772, 30,000, 29,100 | 8.2, 13.2, 9.8 |
| None | Silverbrook | 332, 385, 360 | 706, 2,018, 736 | 608, 921, 607 | 29,583, 27,649, 29,592 | 15.3, 22.4, 16.1 |
| 5 never started | hotstuff | 2,766, 2,764, 2,753 | 6,026, 6,027, 6,019 | 6,103, 6,106, 6,099 | 21,375, 21,375, 21,371 | 2.3, 1.9, 1.8 |
| 5 never started | Silverbrook | 318, 327, 332 | 480, 625, 565 | 433, 662, 522 | 29,575, 29,614, 29,576 | 13.6, 13.9, 14.2 |
| 5 killed | hotstuff | 2,628, 3,324, 2,835 | 6,008, 6,050, 6,032 | 17,729, 6,122, 6,084 | 4,586, 27,525, 22,908 | 2.5, 1.9, 1.7 |
| 5 killed | Silverbrook | 364, 339, 335 | 1,204, 1,045, 1,088 | 420, 422, 421 | 29,663, 29,585, 29,582 | 15.4, 14.0, 13.9 |
| 5 stopped | hotstuff | 3,297, 3,324, 3,089 | 6,041, 6,045, 6,025 | 6,112, 6,130, 6,125 | 27,519, 27,493, 24,512 | 2.0, 1.6, 2.0 |
| 5 stopped | Silverbrook | 373, 360, 343 | 2,537, 2,416, 2,996 | 1,168, 1,256, 1,286 | 29,580, 29,206, 29,580 | 15.5, 14.3, 14.9 |

| Nodes down | Silverbrook over hotstuff, median p50 | Silverbrook over hotstuff, median p99 |
| --- | --- | --- |
| None | 28 | 1.14 (25 against hotstuff's only run without a stall) |
| 5 never started | 0.12 | 0.09 |
| 5 killed | 0.12 | 0.18 |
| 5 stopped | 0.11 | 0.42 |

Silverbrook saved all 600,000 transfers in every run, and the replay agreed. Its aggregation lag at the end of the load was
2 or 3 s in nine runs, and 9 or 10 s in three (the first two with no fault, and the second with stopped nodes). One trial
with no fault preceded the series, to check the defaults: p50 356 ms, p99 758 ms.

hotstuff committed at least 99.89% of its load in every run but the first with killed nodes. There it stalled for 17.7 s and
committed 27%. Its percentiles omit uncommitted samples: 3,234 of 4,396 in that run, and at most 3 in the others.

## Limits of the comparison

- **The fault-free p99 ratio is noise in Silverbrook's favour.** hotstuff stalled once for 1,051 ms (6 timeouts) and once for
  730 ms (no timeout), for a cause that was not found. Its undisturbed p99 is 29 ms.
- Silverbrook's second fault-free run used 6 to 7 more cores than the other two. The machine was 94% idle before it, against
  97% or more before every other run, so another process may have disturbed it. This was not confirmed.
- **hotstuff's rate during the load is not its capacity.** With 5 nodes down it commits about once every 6 s, so the load ends
  on a backlog, which it then commits.
- Five consecutive down leaders cost hotstuff 6 timeouts per rotation, the fewest that five can cost. Its p99 of 6 s is those
  timeouts, so a shorter timeout would lower it.
- "Never started" is Silverbrook's easiest case: the first leader is down in only 5 of 16 clusters, and can be replaced before
  the load. The killed and stopped cases always include a leader change under load.
- Loopback has no network delay, and 16 nodes say little about 400.

## Earlier trials

These ran while other work loaded the machine, so they only guided the settings.

| Trial | p99, ms, each run |
| --- | --- |
| hotstuff, no fault, 32 threads per process (its default here) | 1,047, 1,053, 2,083, 2,927 |
| hotstuff, no fault, 2 threads | 971 |
| hotstuff, no fault, 4 threads | 21, 24, 1,062, 1,758, 2,009 |
| `f5afe6d`, 5 down, 4 provers (the default then) | Never started: 856, 12,138. Killed: 4,619, 5,874, 9,245. Stopped: 8,409 |
| `f5afe6d`, 5 down, 2 provers and a proof timeout of 4 s | Never started: 1,223, 1,421. Killed: 926, 1,296. Stopped: 3,418 |
