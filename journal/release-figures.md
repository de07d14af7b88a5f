# Release 0.5.0 against each gate and target

The build is commit f62dd55f. [The manual](../docs/performance.md) has the layouts and the method. All checks and reviews are model-made.

| Gate or target | Verdict | Figure |
| --- | --- | --- |
| G1: no halt, no honest ban | Met as far as tested | The simulator's default seeds pass, and no real run halted. One stalled for about 3 s with 134 absent |
| G2: no honest leader times out | **Missed** | One under collusion, when a needed voter was 3 s behind. One under 100,000 single requests a second. None in the other runs |
| G3: the backlog is gone after 10 s | **Missed** | The median stays at 1.2 s with 133 crashed or sending junk, against an earlier p99 of 0.4 to 0.5 |
| G4: twice the capacity for 5 minutes | **Missed** in simulation; not measured on real validators | A light member's simulated p99 rises three- to fourfold. One machine held 1.6 times its rate for 5 minutes, on an earlier commit |
| Steady, small layout: 330 ms | **Missed** | 514, 417 and 491 ms. d8d52e02 had 683, 513 and 663 between them |
| Steady, large layout: 240 ms | **Missed** | 315, 348 and 272 ms. A typical second has 250 to 260 |
| The worst member: 1.5 times | **Missed** | 1.6 to 2.5 times on the small layout, and 1.2 to 1.9 on the large |
| One machine: half of d8d52e02 | **Missed** | 0.39, 0.68 and 0.76 of it, on a machine with steal |
| One machine at 100/s: no worse | Met | 134 to 140 ms against 146 to 215, on equal cores |
| 125 crashed: 0.7 s and 2 s | Met | 0.64 s and 1.4 s |
| 125 sending junk proofs | Not measured | |
| 133 crashed: 1.5 s and 3 s | **Missed** | 4.4 s and 5.0 s |
| 133 sending junk proofs: 1.5 s and 3 s | **Missed** | 2.5 s and 4.4 s |
| 133 colluding: 2 s and 4 s | **Missed** | 3.4 s and 4.3 s |
| A lossy leader: slowest 2 s | **Missed**, simulated | 2.4 s, one seed |
| 8 sites: 500 ms | **Missed** in one of two runs | 430 and 901 ms |
| 1,024 validators: 600 ms | Met, simulated | 569 ms at first and 389 later, one seed, no leader replaced |
| A burst: 600 ms | **Missed** | 635 ms |
| A control cycle: 2 s | Met | 0.9 to 1.6 s |
| A control cycle on one machine: 1 s | Not measured | An earlier commit had 1.4 to 1.7 s |
| A settlement: 250,000/s, a light member at 1 s | **Missed** | 145,000/s and 3.0 s |
| 300,000/s at 1.5 s, small layout | Not measured | The large one has 1.65 s over 2 minutes |
| 500,000/s, large layout | **Missed** | A quarter refused |
| A voter: 0.8 core, 500 MiB, 60 Mbit/s | **Missed** for the network | 0.68 to 0.72 core, 371 to 431 MiB, 58 to 68 Mbit/s |
| Audit: 100 ms, 600 kB, a lag of 30 s | Met | 24 ms and 533 kB. The median validator lagged at most 20 s, and one that started late 32 s |

The record check of [the promises](release-promise-check.md) also passed on this build's release binary, with a third seed.

## What the runs showed

- **One needed machine decides a fault row.** The crash run's p99 is its last two seconds, in which 49 peers heard nothing from one validator for 2.7 s, while its process kept answering locally.
  [The seventh table](time-budget.md#the-seventh-question) had 1.5 s on other hosts, with a change that did not land. So the runs do not separate the hosts from that change.
- **Collusion had one faulty leader under load, not two.** The first term ended before the load. The faulty leader left 3 s after the onset. Its honest successor lost its term 19 s later,
  to `OverdueReport` and `FinalityTimeout`, while two validators on a host that lost 2.1 vCPUs verified proofs 3 s late.
- **Peak loads are not limited by the number of provers.** In the settlement, 22 batches were in flight on average, and 15 provers were busy, of 32 fast ones. At 500,000/s these were 20 and 13.
  The leader's window and the slowest proof in it are the next suspects. These hosts had only AVX2, and a proof took about 500 ms.
- **The tail of a steady run has moved to the edges.** On the large layout, the slowest 1% lost up to 65 ms before their validator had them and 137 ms after it had finalized, and nothing more in the proof.
  Whether the client machines paused or `bench` did was not traced.
- **Single requests still collapse.** The slowest waited 20 s before their validator admitted them, and the leader lost its term to `OverdueReport` after 9 s.
- **400 readers on the leader** changed p99 by +2, -6, +2, -20, +48 and 0%, in six pairs of 15 s on 32 vCPUs with AVX2 (`measure_history.py readers`, commits e0cbab73 and c6e0cec8).
  The fifth pair lost 8.8 vCPU-seconds to steal, and the others at most 4.1. No reader failed.

## Figures of earlier commits

These were not repeated. Where no commit is named, it is 933818e.

Commit 933818e passed seven seals with 100 validators at 30,000/s, with a p99 of 420 ms and a slowest transfer of 0.97 s. They rotated and revoked keys, added a member and removed the leader.
`revoke-key` took 0.47 s until it had verified its seal.

On one machine with AVX-512, commit 3b79c3ce had a p99 of 905, 326 and 200 ms on 12 to 17 cores, against 308, 349 and 192 on 9 for release 0.2.1.
[Another entry](sustained-overload.md) has the runs under overload.

### Thirty minutes

Five validators with 4 vCPUs each, in two sites 20 ms apart, at 30,000/s. The build differs from the measured one in two bounds on redundant work.

| Figure | Measured |
| --- | --- |
| p99 in each minute | 392 to 499 ms. The slowest of 54 million transfers took 764 ms |
| Each validator's peak memory, in the first 5 minutes and in the last | 1,529 and 1,529; 1,562 and 1,570; 2,339 and 2,341; 1,967 and 2,269; 2,333 and 2,494 MiB. None grew in the last 10 minutes |
| Highest lag of the aggregate; leaders replaced | 12 s; 0 |

### Requests of one transfer

```sh
scripts/measure-devnet --validators 4 --accounts 100000 -- --rate 100000 --duration 3 --unbatched --timeout 30
```

On an idle machine with 32 vCPUs and AVX2, one client saved **42,300, 42,900 and 36,600** a second, against a target of 100,000. A request costs it 140 to 170 µs.
More clients do not reach the target either, because a leader with 4 vCPUs orders about 50,000 requests a second. [The journal](leader-load.md) has that run.

### Gateway

Four validators on an idle machine with 32 vCPUs. Each row is three runs. The first three are of a build shortly before c568da6e, and the others of an earlier one. [Later runs](gateway.md#the-order-of-a-batchs-responses) added 16 to 22 ms.

| Figure | Target | Measured |
| --- | --- | --- |
| Added p99, at 15,000 single-transfer calls/s | 10 ms | **13 to 22 ms** over 7 connections, and **10 to 14** over 15 |
| 100,000 transfers/s in calls of 100 | It keeps up | All saved, with at most 15 ms added at p99 |
| p99 with a daily limit, over that without | 1.2 | 1.0 at 300 calls/s; 1.07, 1.13 and **1.21** at 15,000 |
| Rebuild of 10 million random keys from the ledger | 60 s | 19.5 to 20.7 s |
| Failover: from `kill -9` until another gateway has answered 200 callers' retries | 2 s | 0.18 to 0.64 s, in 15 failovers |
| Growth of each validator's memory from 2.5 to 10 million keys, one run | None | 1, 13, 28 and 56 MiB, of 4.4 to 4.9 GiB with proving |

```sh
scripts/measure-devnet --warm-up --validators 4 --accounts 100000 -- --rate 17430 --duration 20 --dominant-share 1 --gateway 0 --verify
scripts/test_bed/measure_keys.py fill net 10000000 --prover-pool-size 3
scripts/test_bed/measure_keys.py recover net 10000000
```

### Files

An earlier build's `submit`, with random payees and a reference on each row, against 4 validators on circuit 1 that shared 6 cores of a busy 32-core host.
Proving takes most of the time. One run each, unless three are given.

| Command | Wall time | The command's CPU time |
| --- | --- | --- |
| 20,000 rows | 4.9, 5.3 and 5.7 s | About 0.6 s |
| 1.3 million rows, in 780 MB of memory and with an index of 234 MB | 156 s | 21 s |
| After those: 3 new rows; a dry run of 20,000 | 0.6 s; 0.4 s | 0.1 s; 0.3 s |
| The large file again, under its name; without it, which is refused | 8 s; 19 s | 7 s; 18 s |
| A new host's first command | 15 s | 9 s |
