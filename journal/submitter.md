# One submitter, with the ledger as its record

**Problem.** Release 1 kept keys in one process's files. In model-made trials, a failover paid 9 of 1,000 trades twice, and a restored
directory paid silently. The ledger now orders a key only once; this entry covers the client that uses it.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a result comes from | The request's receipt or the lane, whichever is first | The lane alone: one slow long poll would delay every result, and submissions already fail over well |
| A validator's `key_conflict` | Counts as "pending", and its height is fetched. Only a verified page triggers a new signature | Signing again on the claim: a liar would get every new request too |
| Calls in flight | Written without an fsync while they are sent; synced only before a 504 | Not storing them is safe, but a caller that polls after a 504 would get 404 after a restart |
| Rebuild | Up to a million records are sorted and ingested as one table | The journal and memtable, at the 7 µs a random key measured in [gateway.md](gateway.md): 70 s for 10 million |
| History pruned within the retention | Cached keys and later UUIDv7s work, others get 410 until the operator decides | Keeping lanes apart from history on every validator; refusing everything, which is the outage that was reported |
| A daily limit over several gateways | Calls carry their amount, and each request of a token carries one guard key, so the ledger orders it only if its writer saw all earlier ones | Sums from the lane alone: two gateways overshoot by all that is in flight. The guard costs one request per finality delay for that token |
| `transfer` without a key | The signed request in a locked file, until its result is printed | A generated key, which would make every `transfer` read a lane |
| A stale read | Past 2 s, ask up to 16 validators for their heights | A hard maximum age, which fails on an idle ledger or needs empty batches |

## What went wrong

- A pending call first resolved to "conflict" or "saved", and others joined that answer. The fault test then got 409 for a key's
  original body, on a lagging gateway that held a conflicting call. A call now resolves to the ledger's record, and each waiter compares its own contents.
- All spellings of a UUID have one digest, but only the hyphenated one is checked for age. An old UUIDv7 without hyphens was
  therefore paid, pruned a second later, and payable again. Pruning now checks the time of use too.
- Wrong guess: that one fjall keyspace keeps the cursor behind its keys under any damage. A test that damages each file in turn showed
  that without a keyspace's `current` file, fjall drops its tables and still replays the journal. A sentinel that exists only in a table detects it.

[final-refusals.md](final-refusals.md) replaces the rules for pruned history and for the keys of release 1.

## Measurements

An otherwise idle 32-core AMD EPYC without AVX-512, 4 validators, commit d66019c, `scripts/test_bed/measure_keys.py`.

| Figure | Runs |
| --- | --- |
| From the start of an empty gateway to `/ready`, with 10 million random keys | 19.8, 20.7, 19.5 s |
| From `kill -9` until a second gateway has answered 200 callers' retries, 15 failovers | 0.18 to 0.64 s |
| Validators' anonymous memory at 2.5 and at 10 million keys, one run. Nearly all of it is for proving | 4,507, 4,778, 4,999, 4,631 MiB; 4,508, 4,834, 5,027, 4,644 MiB |

Latency at 15,250 calls/s on such a machine, each commit alternating with release 1:

| Commit | Added p50, ms | Added p99, ms | Whole p99, ms |
| --- | --- | --- | --- |
| Release 1 | 13, 12, 14 | 16, 22, 18 | 681, 676, 678 |
| d66019c | 24, 27, 22 | 1,150, 860, 1,377 | 1,606, 1,691, 1,926 |
| Release 1, an hour later | 14, 14, 14 | 15, 16, 20 | 873, 722, 769 |
| 7379d0c | 14, 15, 14 | 14, 10, 19 | 708, 867, 854 |

Wrong guess: that the tail came from the gateway's locks. Timing each request showed that the largest ones waited in the mempool, which served
a member's small requests first; 3a63298 fixed that. Separately, 9d88084 moved the verified height to a file of its own, because its fsync
waited behind the write of that height's keys. The two changes were measured only together.

## Two send loops remain

**Aim.** The gateway, `submit` and `transfer` should share one follower, send loop and store, with the lane and a recheck callback as parameters.

**State.** The gateway and `transfer --key` use `Submitter`, with its key cache. `submit` and a `transfer` with a generated key use the sender of
`member/runs`, which has no store and follows only checked payments. Both implement one rule: raise a request's checked height only over heights in which
nothing conflicts with it.

**What the split has cost.** The second sender raised the height over the calls that it does not follow. So it paid a generated key again that a gateway had
paid while the first request was held. `held_command_does_not_pay_a_key_that_a_gateway_has_paid_meanwhile` showed two payments. It now reads the lane before it signs again.

**What a merge needs,** by reading:

1. `Submitter` on the `Ledger` trait instead of `Client`, or the property test of payments loses its mock and its virtual time.
2. A start at the current height without a key cache, so that a generated key reads no history.
3. Requests as the caller's unit. A run decides which guards each request has, whereas `Submitter` groups calls itself.

The smaller step is the reverse: make the sender of `member/runs` the shared core, with the follower's pages as its input, and keep grouping, budgets and refusals above it.

**Not merged for format 5.** It would delete about 300 lines, and rewrite the code that decides whether a payment is signed again. Its other aim, a cost that follows the file,
was met [without it](checked-payment-links.md).

**Size.** The aim was 3,000 fewer lines in `crates/member`. These are the lines of `src/` at 2810da29, without unit tests:

| Crate | d8d52e02 | Now | Largest changes |
| --- | --- | --- | --- |
| `runs`, `table` | 8,088 | 6,216 | The interpretation of texts is deleted |
| `client`, `hedging` | 5,267 | 7,676 | Slow links and proxies, second receipts, grants, feed filters, timelines |
| `submitter` | 3,862 | 4,845 | Concurrent budgets, the read barrier, refusals, deadlines |
| `gateway` | 3,736 | 4,524 | Routes for grants, feeds and settlement; heights that never decrease |
| `audit` | 900 | 1,117 | Grants, and resumed replays |
| Total | 21,853 | 24,378 | |
