# How long a client lingers before it signs

**Problem.** Every validator checks every request's signature, at about 25 µs each. At 30,000 transfers/s
from 400 members, one member has a transfer every 13 ms, so a linger that suits a small ledger batches almost
nothing: the checks alone would take the half core that a validator may use in all.

**Measurement.** `bench`, 2 million accounts, Zipf 0.99, 6 s, against a throwaway stand-in that signed a real
certificate every 100 ms and executed nothing. The figures describe the client only. The machine (32 cores) was
shared, at a load average near 70. One run each.

| Members | Rate | Linger | Requests/s | Implied validator cores | p50 / p99 ms | Client CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 30,000 | 5 ms | 666 | 0.02 | 59 / 109 | 2.2 |
| 4 | 250,000 | 5 ms | 671 | 0.02 | 60 / 109 | 3.6 |
| 400 | 30,000 | 5 ms | 21,500 | 0.54 | 131 / 185 | 17.3 |
| 400 | 30,000 | 50 ms | 7,620 | 0.19 | 142 / 210 | 9.3 |
| 400 | 100,000 | 50 ms | 7,830 | 0.20 | 150 / 219 | 12.5 |
| 400 | 250,000 | 50 ms | 7,700 | 0.19 | 161 / 236 | 17.0 |

**Decision.** The default linger is `members / 8,000` seconds, at least 5 ms. That caps the ledger at 8,000
requests/s at any transfer rate. At 400 members it costs 11 ms at the median and 25 ms at p99, and saves 0.35
core on each validator. The linger runs from the previous request, not from the first queued operation, so an
idle member waits for nothing.

A fixed 50 ms was rejected because a small ledger would pay it for no gain. One request in flight at a time was
rejected without a run: it adds up to a whole finality delay to each transfer. The linger also grows by 50 µs
per request in flight, so a stall yields larger requests instead of thousands of waiting streams; that part was
not measured by itself.

**The load generator** keeps up with 250,000/s on four threads in every row. Its profile at 400 members is
flat: Ed25519 signing is the largest item of the sending path, at about a tenth.

## On real validators

16 validators on 8-vCPU virtual machines, 30,000 transfers/s, 2 million accounts, 10 batches a second. One run of 10 or 12 s per row, and a replay
agreed with each. Requests/s counts HTTP 200 responses, so it includes hedges. The last two rows had more prover machines and two clients.

| Client | Requests/s | Transfers per request | Signature check per batch | Cores in job threads | Cores in API and admission | p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Linger 50 ms | 360 | 82 | 0.9 ms | 0.08 | 0.02 | 372 ms |
| Linger 20 ms | 800 | 38 | 1.5 ms | 0.08 | 0.02 | 375 ms |
| Linger 5 ms | 2,700 | 11 | 4.8 ms | 0.14 | 0.07 | 361 ms |
| Linger 5 ms | 2,800 | 11 | 3.4 ms | 0.14 | 0.12 | 291 ms |
| `--unbatched` | 30,000 | 1 | 22.8 ms | 0.39 | 0.31 | 377 ms |

Job threads also verify proofs, which is most of the first row. The slope is about 11 µs per request at every validator, under half of my
estimate above. The validator that receives a request pays over 100 µs more, for HTTP and a check in a small group. A longer linger cost less at the median than runs
differ from each other, because a transfer waits for the next batch anyway. The p99s are left out: changes of prover and leader decided them.

With one transfer per request, 30,000/s had a p99 of 0.76 s and took 1.2 cores per validator. At 45,000/s the ledger saved about 40,000/s, with
refusals and a p99 of 2.2 s. The default stays.

## Timing the library directly

`examples/time_features.rs` times each feature at two sizes, ten times apart, on a devnet of 4 validators and 2 million
accounts. In three runs on a shared machine, no feature's cost grew faster than its job. The outlier was offline verification:
1.0 to 1.7 ms a receipt, against 30 to 60 µs to fetch and verify it online, because each file repeated the pairing check of a
certificate that it shared with its whole height. `ProofVerifier` keeps verified certificates, and takes 6 to 10 µs a receipt
when thousands share a few heights. Receipts of different heights gain nothing.

The client's own cache was not reused: it matches on the header alone, so it would accept a file with an invalid signature
that the next holder of the file rejects.

## A linger that follows the load

A fixed 100 ms at 400 members is a quarter of the latency target, and buys nothing while the ledger gets few requests. Receipts show the
ledger's request rate within a third: the depth of the Merkle path, times the batches per second. The linger is now `members / 8,000` seconds
times that rate's share of 8,000 a second, and at least a quarter of it: 12 to 50 ms. Without that floor, a burst from idle would send one request per
transfer until its first receipts. An integrating controller was rejected without a run, because members' lingers would drift apart.
Up to 40 members the linger is 5 ms at any load, so a single machine's benchmarks do not measure this change.

## A linger that also follows the latency

At 400 members and 30,000/s the linger stayed near its maximum of 62 ms, however fast the validators were. Halving it outright doubles the requests.
That collapsed a simulated ledger of small machines with `--weight 4 --steal 100`: p99 went from 0.8 and 2.6 s to 1.0 and 11.6 s.
So the linger is now also at most the maximum times the latency of a receipt over 450 ms: 44 ms at a latency of 320 ms, and 28 ms at 200.
If more requests slow the ledger, the linger grows again. A member's first transfer after a pause still leaves at once.

## The client's cost of a request of one transfer

The profile is flat. Of 194 µs on a busy machine, the kernel took 58 (waking threads, page faults), h2 and hyper 30, Ed25519 24, Tokio and its timers 24, and the allocator 18.
A call now registers one timer instead of five, and boxes the futures that only a failure needs. Three alternating runs of `bench --unbatched --rate 100000 --duration 3` beside 4 validators on 32 cores,
which also differ in the uploads of [long bodies](client-links.md):

| | Before | After |
| --- | --- | --- |
| CPU time of `bench` for a request, µs | 194, 198, 234 | 148, 141, 170 |
| Saved a second | 35,200, 35,700, 30,800 | 42,300, 42,900, 36,600 |

Calling h2 without hyper's pool might save another 25 µs, and was not built. Several requests in one HTTP call would save most, but a client that can do that can put their transfers into one request.
