# Several requests in flight under a daily limit

**Problem.** Every request of a token with a daily limit carried one guard key, so the ledger ordered it only if its writer had seen all earlier ones. A call waited
for the request in flight and then for its own, and its writer paused for 0.4 s every 4 s so that others got a turn.

| Option | Why not |
| --- | --- |
| Validators keep the sum | A new rule in every voter, for a limit that is one member's own affair |
| A lease of part of the limit for each gateway | A gateway that dies takes its lease along, so a refusal is no longer exact |
| Several guard keys, each request spending a part of what remains | Unsafe: one delayed request executes after the others have spent the rest |
| A sum for each guard key | Safe, but it changes the cache's format, and needs a rule to rebalance |
| **Several guard keys, and a fixed share for each request** | Chosen. Each writer leaves room for one share on every other key. `submitter/src/budget.rs` has the argument |

A request that exceeds a share, or is near the limit, carries all 64 keys and behaves as before. So the limit is still spent to the last unit, and a refusal is exact.

- **Earlier releases** know only the first key. Their requests are invalid under rules version 2, so requests are concurrent only then.
- **Two gateways** that drew keys at random would conflict on about a quarter of their requests, by calculation. Each keeps to one of four partitions, and draws another after a conflict.
- **A large call starved** behind another gateway's stream of small ones, which sees no conflict and never pauses. Its writer now saves a marker, and for 4 s all writers take turns.
- **Pacing.** With the usual linger, a writer would use its 16 keys within 80 ms and then wait for a result. It spaces its requests so that 10 are in flight.

## Measured

4 validators, the gateway and `bench --dominant-share 1 --gateway 0` on one idle 32-core machine, three runs each. Only the token with a limit has a call log.

| Calls a second | Token | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 300 | No limit | 97, 103, 98 | 165, 172, 171 |
| 300 | Limit, before | 196, 185, 189 | Not comparable |
| 300 | Limit, after | 98, 99, 98 | 164, 170, 168 |
| 15,000 | No limit | 145, 137, 148 | 214, 199, 212 |
| 15,000 | Limit, before | Over 11,000: it saved 3,800 a second | Unsaved |
| 15,000 | Limit, after | 163, 159, 168 | 230, 224, 256 |

In the earlier runs, `bench` started while its gateway still read the keys of the previous run, which set the p99. It now waits for `/ready`. Pacing for 13 requests instead of 10 changed nothing.
