# Superseded runs of release 2

These runs measured earlier builds. [The manual](../docs/performance.md) has the current figures, and defines the latency and the workload.

## 400 validators

| Part | Setup |
| --- | --- |
| Machines | Virtual machines on shared hosts, whose speed differs by up to a factor of 2: 32 with 8 vCPUs and one validator, 184 with 4 vCPUs and two, and a client machine per site. Validators are placed at random |
| Network | 4 sites in a line, with round trips of 20 to 60 ms and 1 Gbit/s per validator, through tunnels with an MTU of 60,000 that use the machines' own cores |
| Method | The [test bed](../docs/test-bed.md) at commit 55cad92, with the settings that `init` writes. Each run starts a new ledger, at 30,000/s |
| Leader | Every honest leader had 2 vCPUs. Its site is an inner one unless stated |

Without faults, three runs of 20 s, alternating with commit 3df3f67. Bold figures miss their target.

| Figure | Target | Measured | Commit 3df3f67 |
| --- | --- | --- | --- |
| p50, ms | | 369, 317, 337 | 492, 577, 617 (outer site) |
| p99 after the first 8 s | 400 | **504, 415, 434** | 815, 823, 911 |
| The worst member's then | 600 | 588, 457, 536 | 992, 938, 1,060 |
| p99 of the first 8 s | 600 | 539, 500, 593 | 814, 841, 1,035 |
| Leaders replaced | 0 | 0 | 0 |
| Median validator that is not proving: Mbit/s each way | 40 | 36 | 59 to 60 |
| Its cores | 0.4 | **0.47 to 0.50** | 0.51 to 0.52 |
| Its MiB | 400 | 362 to 368 | 389 to 398 |
| Highest lag of the aggregate, s | 30 | 8 to 9 | 8 |
| Messages per batch | 35n | 33n to 34n | 112n to 118n |

A transfer takes a mean of 285 to 338 ms from its arrival at a validator until it is saved: about 110 ms until its batch is proposed, 150 ms for the
verified proof, of which proving takes 95 ms, and 50 ms for the finality certificate. The client adds its linger. The network's floor is about 85 ms.
Proofs are 70% of the traffic.

| Load | Target | Measured |
| --- | --- | --- |
| A burst to 90,000/s for 15 s, with uniform keys (outer site) | p99 of 0.6 s | **0.84 to 1.18 s** in each of its seconds, and 0.59 s a second after it. None was refused |
| Every validator pauses for 3 s | Drained in 2 s | The slowest transfer took 4.1 s. p99 was 1.16 s in the first second after the pause, and 0.65 s in the next |
| 150,000/s for 35 s | 250,000/s for 2 minutes, at a p99 of 1.5 s | p99 of 1.35 s, with the aggregate at most 12 s behind. **No higher rate was run** |

No leader was replaced in these runs.

## Faulty validators

The same setup, with 133 faulty validators from the seventh second. Each run lasts 45 s beyond that, and collusion 100 s. No transfer should take
over 2 s plus 1.5 s for each faulty leader. The settled p99 counts from 5 s after the onset, and for collusion from the second minute.

| Case | Faulty leaders | Slowest transfer, s | Settled p99, s | Its target | Highest lag of the aggregate, s | A voter's Mbit/s, sent and received |
| --- | --- | --- | --- | --- | --- | --- |
| Crashed | 2 terms | 1.2 | **0.81** | 0.8 | 13 | 39, 39 |
| Sending junk proofs | 0 | **2.9** | **0.90** | 0.8 | 14 | 57, 81 |
| Flooding | 0 | 1.8 | 0.76 | 0.8 | 9 | 96, 50 |
| Colluding | 3 | **8.6** | 0.73 | 1.5 | 24 | 69, 41 |

- No honest leader was replaced. Under collusion the backlog was gone 11 s after the onset, and p99 rose again to 1.0 to 1.3 s for 9 s of the first minute.
- Under the flood, one of four exports of all balances got no verified response in 15 s.
- Flooding leaders are worse than this table shows. The last run with them, before the limit on a stall was halved, had four in a row, a slowest
  transfer of 14 s, and a backlog after 17 s.

## 100 validators

A quarter of that layout, with 12 machines of 8 vCPUs, at commits from 45386d2 to 32c78a6. Two runs each.

| Case | Target | Measured |
| --- | --- | --- |
| Eight seals in 112 s: keys rotated and revoked, a member added and one removed | No wait over 2 s | 1.48 and **2.83 s**. In the second, a new validator that was still syncing led an epoch first |
| From `revoke-key` to that key's last receipt | 2 s | 0.38 and 0.51 s |
| Power loss on every validator | Nothing lost; p99 of 1 s from 5 s after the restart | Nothing lost; 0.79 and **1.34 s** |
| Capacity at any latency, one run | | 235,000/s |
| Twice that for 5 minutes | 90% of the capacity in every 20 s | Means of 90 and 88%, with **8 and 10 of 15 windows** below |
| The lightest member's p99 then, which is 2.5 s at capacity | At most doubled | **43 s, and 31 to 55 s** |
| The worst validator's aggregate lag then | 30 s | **125 s** and 15 s |

The second overload replaced one honest leader. The runs at and above capacity ended with a backlog, so they have no replay.

On 16 machines of 8 vCPUs, at 25 batches a second for 5 minutes, the aggregate was at most 8 s behind, and 11 s with five validators sending junk proofs.
A wiped validator voted 12.5 s after its start.

## 100 validators at commit 108fd78

One run each, with 33 faulty validators from the seventh second. The replay agreed with every run, and no honest leader was replaced.

| Case | Faulty leaders | Slowest transfer, s | p99, s |
| --- | --- | --- | --- |
| A burst to 90,000/s for 10 s | | 1.9 | **0.53 to 1.59** in each of its seconds |
| Junk proofs | 0 | **2.3** | 0.73 from 5 s after the onset |
| Flooding | 1 | 2.2 | 0.57 from then |
| Colluding, for 23 s | 2 | **5.8** | 5.1 from then |

Offered 700,000/s for 60 s with `--shed-load`, the ledger saved 276,000, 305,000 and 312,000/s in each 20 s. p99 was 2.9 s for the lightest
member and 16 s for all accepted transfers.

## Overload on 8 cores

Everything shares 8 cores of an AMD Zen 3, with timing that suits a far larger machine. Three members offer 62,700 transfers a second for 5 minutes,
and a light member 108. This is one run, and it misses the target.

```sh
taskset -c 24-31 bash
silverbrook devnet --dir net --validators 4 --accounts 100000 --batch-interval-ms 90 --max-unproved-batches 48 \
    --prover-pool-size 32 --set replica.leader_timeout_ms=1000 --set replica.proof_timeout_ms=1000 &
sleep 4
silverbrook bench --cluster net --rate 500 --duration 300 --members 3-3 &
silverbrook bench --cluster net --rate 80000 --duration 300 --members 0-2 --timeout 1 --timeline timeline.csv
```

| Figure | Target | Measured |
| --- | --- | --- |
| Saved a second, in each 20 s | 90% of capacity | **12,300 to 39,000** in the first 140 s, then 39,600 to 46,200 |
| The light member's p99 | At most double | **2.5 s**, with all saved. It was 0.42 s beside 8,300 transfers a second, in another run |
| Refusals | The excess | 122,600 answers of 503. At most 281,000 operations were pending |
| Largest validator; one validator's disk use | Bounded | 2,393 MiB, level after 2 minutes; 223 MiB at the end |
| Lag of the aggregate | 30 s | **Up to 35 s** in the first 140 s, then at most 11 s |
| Leaders replaced | 0 | 0. **One** in another run, after 157,000 a second were offered from a cold start |

Throughput is low while aggregation is behind and competes with batch proofs. At 21,000 a second offered, that recurred about every 2 minutes.
