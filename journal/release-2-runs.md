# Superseded runs of release 2

These runs measured earlier builds. [The manual](../docs/performance.md) has the current figures, and defines the latency and the workload.

## 100 validators

A quarter of the manual's 400-validator layout, with 12 machines of 8 vCPUs, at commits from 45386d2 to 32c78a6. Two runs each.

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

Seven seals in 66 s on that commit had a longest wait of 1.15 s, and `revoke-key` took 0.51 s.

## Two sets of runs whose results were lost

A 400-validator cluster was started for the final rows, and the controlling machine shut down before any result was saved. That used about 440 of the
remaining 517 core-hours, so no later build ran on 400 validators. Save each run's summary before the next run starts.

Four runs on 100 validators at 933818e lost their four load hosts' files, which exceeded a limit on copying and were deleted with the machines. The manual
gives what the validators recorded. Only the run with seals was repeated. Check that every host's output has arrived before the machines are released.

## Did the second duplicate filter (dfc6ecf) slow small requests?

On a shared Ice Lake host, requests of one transfer reached 27,500 to 37,500/s, against 55,000/s on another machine. Run alternately there with AVX2,
67c6775 saved 24,300, 35,400 and 48,000/s, and 933818e saved 36,300, 40,600 and 43,200/s. The host's noise exceeds any difference.

## One machine, before the last scheduling changes

An earlier build, recorded in commit 1bc3eb0. Four validators and the load generator share an otherwise idle virtual machine with 32 vCPUs (AMD Zen 3), built with
`RUSTFLAGS="-C target-cpu=x86-64-v3"`. Each run starts cold, so it includes the genesis proof. The three columns ran alternately, three times.

```sh
scripts/measure-devnet --validators 4 --accounts 2000000 -- --rate 30000 --duration 25 --verify
```

| Figure | Target | `devnet`'s defaults | With `--batch-interval-ms 250` | Commit 3df3f67 (circuit 1) |
| --- | --- | --- | --- | --- |
| p50, ms | | 240, 233, 233 | 374, 388, 365 | 618, 545, 587 |
| p99, ms | Half | 348, 330, 348 | **534, 545**, 519 | 1,022, 880, 1,054 |
| The validators' cores | Half | **20.2, 18.8, 18.5** | **12.3, 13.0**, 11.2 | 24.2, 23.8, 24.2 |
| Of those, proving | | 8.4 to 8.8 | 5.3 to 5.9 | |
| Of those, aggregation | | 8.1 to 9.4 | 4.6 to 5.6 | |
| Batches | | 251 to 252 | 101 | 105 to 106 |
| Highest lag of the aggregate, s | 30 | 9 to 11 | 9 to 12 | 7 to 9 |
| Largest validator, MiB | | 2,796 | 2,790 | 4,168 |

No setting that we tried halves both latency and CPU in every run. The defaults favour latency: a batch costs as much to aggregate
whatever its size, so a short interval uses more CPU.

Avoid memory ballooning and free page reporting on a validator's machine. On a host that restored freed pages at only about 200 MB/s, `devnet` took up to
52 s to become ready, and 16 validators on that one machine could not carry 30,000/s.

### Overload

An earlier build, b24de29, with `devnet`'s defaults on an idle virtual machine with 32 vCPUs and AVX2. One run, **without a replay**.
The clients refuse their excess at once (`--shed-load`), which is not their default.

```sh
scripts/test_bed/measure_overload.py --first-rate 80000 --accounts 2000000
```

| Figure | Target | At capacity: 156,250/s offered for 20 s | 252,700/s offered for 300 s |
| --- | --- | --- | --- |
| Saved a second, in each 20 s | 90% of the capacity | 126,400 | 130,200 to 137,500 |
| The light member's p99, s | At most doubled | 1.04 | 0.97 |
| p99 of the others' accepted transfers, s | | 3.5 | 4.0 |
| Highest lag of the aggregate, s | 30 | 13 | 18 |
| Largest validator, MiB | Bounded | 3,505 | 3,508 |

No leader was replaced, and each excess transfer was refused within 0.19 s. The offer was 1.9 times the sustained rate.

### Requests of one transfer

An earlier build, f86dec7, on 32 vCPUs with AVX-512. Three runs.

```sh
silverbrook devnet --dir net --validators 4 --accounts 100000 &
silverbrook bench --cluster net --rate 60000 --duration 6 --unbatched --timeout 30 --verify
```

| Figure | Target | Measured |
| --- | --- | --- |
| Saved a second, including the drain | 100,000 | **55,800, 52,100, 54,500** |
| p99, s | | 0.66, 1.16, 0.90 |

The bottleneck is CPU time: 140 µs a request in the client, and 35 µs in each validator besides proving. The target would need an estimated
28 cores before any proof. Several client machines were not tried.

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
