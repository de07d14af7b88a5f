# Bursts, control cycles and settlements

## Problem

Offered 300,000 transfers a second, 400 validators saved about 209,000 while provers stood idle. The control cycle and the settlement over 30 million accounts had never run, and `bench`
could not generate the second. Figures marked [S] are simulated, with 100 validators and library clients, and are one seed unless several are given.

## Roofline at 500,000/s

That rate is 31 batches of class 6 a second. Class 6 holds 16,384 transfers with Zipf keys, 11,150 with uniform keys over 2 million accounts, and 6,150 over 30 million (computed).

| Part | Cost | At 500,000/s | Limit |
| --- | --- | --- | --- |
| Provers | A proof takes 2.4 vCPU-s on the bed's good AVX-512 hosts, and 3.6 with AVX2. A prover idles about 0.1 s between two | 74 or 110 vCPUs, so 13 or 17 good machines of 8 | **The first limit.** A settlement of 250,000/s is 41 batches a second, and needs a third more |
| Aggregation | About 0.5 core-s a batch | 15 cores | Spread over all validators |
| Voter | 3.4 µs a transfer in a local profile, without any item over 15% | 1.7 cores, 140 Mbit/s each way | Needs 4 vCPUs |
| Leader | A voter, and 18 ms a batch on its replica thread instead of 8 | 0.55 of that thread; about 215 Mbit/s of shards and copies | About 900,000/s |
| Client | 13 µs a transfer in batches, 135 µs for a request of one | 6.5 cores in all | None with several hosts |
| Disk | 16 bytes a transfer in the history and again in the voting log; 167 kB a proof | 21 MB/s and about 62 fsyncs a second, besides the index | None on an SSD |
| State tree | 0.2 to 1.0 µs a transfer at 2 million accounts, and 1.0 to 1.7 at 30 million, by the size of the group (`measure_apply`) | 0.25 to 0.45 core for the settlement, twice on a prover | |

**One machine cannot save a control cycle in 1 s with AVX2.** On 32 idle vCPUs, 15 cycles took 1.38 to 1.73 s, and 1.38 to 1.48 with 16 threads a prover. All cores were proving: 11 proofs of
3.6 vCPU-s are 1.25 s. Only a faster prover changes that. It was not run on an idle machine with AVX-512.

## Changes

| Change | Why | Gain alone |
| --- | --- | --- |
| A. The window's period follows the class | It followed the operation count, so a settlement's batches had 0.76 s, about their own latency | Settlement 183,000 to 191,000/s [S] |
| B. The largest class saves a third of its interval (O4, O5) | 33 batches a second are 205,000 scattered transfers | 183,000 to 214,000/s [S]. With A also 214,000 |
| C. A burst starts with a window of 16 | A cycle has 11 to 14 batches, and the ninth waited for a certificate | With A and B, 245,000/s: it keeps up [S]. With all of A to D, a cycle's mean falls from 1.20 to 1.02 s with 32 large machines, and from 1.24 to 1.10 with 12 [S, 8 cycles] |
| D. Behind the largest class, a backlog fills it too | Half-sized batches used up the window, and finality is in order | 400,000 to 489,000/s, and p99 5.2 to 1.8 s, after A to C [S] |
| E. A burst is cut at four small batches | At the whole interval, 93,000 uniform transfers a second slipped into class 6 | A second's p99 falls from about 685 to 520 ms with 32 validators, and from 620 to 565 with 100 [S, 3 and 2 seeds] |
| F. A large batch waits for a much faster busy prover | See below | With 16 large machines, steal and 280,000/s offered: 259, 251 and 251 thousand saved become 274, 265 and 287. p99 3.1, 3.0 and 1.8 s become **6.1**, 2.1 and 1.2 [S]. No gain with 24 large machines |
| One pass gives the rows of every prefix | A cut sorted the accesses twice per class, and every voter once more | 142 to 89 ms in the replica threads of four validators for 420,000 transfers. One run each, on a busy machine |
| Only small batches get a witness on arrival | Every warm prover built witnesses that others proved | **Not isolated.** On the bed, the hashing threads went from 0.36 to 0.27 core at about 235,000/s offered, but on other processors. Four validators that all prove showed no gain |
| A large snapshot is hedged less often, and written at scattered times | By calculation, it came from 7 peers at once, and all validators wrote it within 4 s | 2 or 3 downloads; 22 s. Neither was measured |

With `--steal 100`, A to D left 10 of 12 runs of crash, junk proofs, collusion and a stall unchanged [S]. One collusion's settled p99 rose from 0.89 to 1.14 s, with the same longest wait.
E changed none of 6 such runs, and F only the two stalls, whose drain went from 2.4 and 1.4 s to 1.3 and 1.5. These did not run with 400 validators.

## What failed

- **The simulator stopped at 185,000/s even with 100 large machines.** I first blamed the leader's queues and the retries that they cause. The model charged 4 µs an operation to the one thread that also
  stood for the API and storage. Large batches now cost 1 µs on a thread of their own, near the 1.2 µs of the bed.
- C first applied only while 16,384 operations waited. The last batches of a cycle then fell back to the window of 8, and it gained nothing.
- A shorter interval for a quorum that does not keep up changed nothing in the burst, because the quorum did keep up.
- Prefetching accounts while applying outcomes gained 0.03 µs a transfer at 2 million accounts, and nothing at 30 million. Not kept.

## Real validators

100 validators with 4 vCPUs, or 8 for 24 of them, with AVX-512 and noisy hosts. One run each, before E and F. Every replay agreed, and the aggregate was at most 13 s behind.

| Load | Result | Target |
| --- | --- | --- |
| Control cycle | Six cycles saved after 0.81 to 1.05 s | 2 s |
| Burst to 93,000/s | p99 **620 ms**. The slowest had proofs of 333 ms instead of 220 | 600 ms |
| 300,000/s for 30 s | Keeps up. p50 784 ms, p99 **1.72 s** | 1.5 s |
| 500,000/s for 20 s | **330,000 to 400,000/s**, and a tenth refused | Keeps up |

The traces of the last two show one cause. Only about 13 provers made a proof of class 6 in under 450 ms. When those were busy, a batch went to a machine with 4 vCPUs or a starved host, took 0.8 to 2.3 s, and held up
every later height. Change F answers that while the fast provers suffice. At 500,000/s they do not.

## 30 million accounts

Four validators on 8 cores of a busy machine, one run.

| Figure | Measured |
| --- | --- |
| Memory of a validator that only votes | 1.6 GiB; 3.4 GiB after it has checked a new ledger's genesis proof, for which it reads and hashes the accounts again |
| Memory with proving and aggregation | 5.1 GiB, and up to 6.1 after a load and an export of all balances |
| First start; restart | 3.7 to 6.5 s; 2.4 s |
| Genesis proof, 15 units | 104 s. Under load it competes with the batch proofs |
| Snapshot | 300 MB in 1.1 s. The run's longest stall was 1.3 s; all four validators share one disk |

The settlement has not run on separate machines, and no state sync of this size was timed. A peer serves 16 MB/s, so its snapshot takes at least 19 s.
