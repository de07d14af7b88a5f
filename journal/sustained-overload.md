# Twice the capacity for five minutes

## Problem

The rules in [overload.md](overload.md) carried a burst, but not a standing overload.

| At twice the capacity or more | Throughput | A light member's p99 | Highest aggregate lag |
| --- | --- | --- | --- |
| 100 validators, two runs | 8 and 10 of 15 windows below 90% of the capacity | 31 to 55 s, against 2.5 s at capacity | 125 s and 15 s |
| 4 validators on 8 cores, with timing for a larger machine | 12,300 to 46,200 a second | 2.5 s | 35 s |

## Causes and changes

The runs that led to each change were not kept, so **no change has a figure of its own**. The causes are those that the commits record.

| Cause | Change |
| --- | --- |
| A member kept 65,536 operations in flight whatever its share. Its requests were refused, and hedged to every validator | During a standing backlog, the client's window is what it saved in the last 2 s, plus two requests. The rest waits unsigned (9e1b4e4) |
| A request that waited behind its own member's counted as late | Its first hedge is timed from when it nears the front (9e1b4e4) |
| A heavy member that had failed over blocked light guests in the validator's shared window | Each guest has its own window (65a293d) |
| The leader of a saturated ledger was blamed for heavy members' backlogs | It counts as busy from the sum of the fair shares on (f530764) |
| One aggregate lag over 30 s asked for seconds between batches | The throttle's floor is at most 1.5 times the backlog's own interval (af800cb) |
| A paused aggregation job outlasted its claim, so peers proved it again | It pauses only while the claim can hold (cdf007e) |
| A validator that trailed its peers' aggregates could never verify one | It fetches one beyond its head, and holds it (65d377a) |

Four first versions were wrong:

- Deferring every hedge would have let a backlog leave a second faulty validator only one request at a time (9f4c9f4).
- Polling queued requests took the client's CPU, which made more of them late. Hedges are now bounded too (86e7706).
- The limit on a job's pause grew with the measured step, which includes the pause (9c1a2ab).
- `backlog_that_drains_is_not_copied_to_other_validators` sent its requests together, and HTTP/2 reordered them. The client rightly hedges
  a request that later ones overtake. Sent in order (cf7a6f4), the test passed 25 of 25 runs on 2 cores beside 4 busy loops.

`BatcherConfig::sheds_load` refuses the excess at once. It is off by default, because it also refuses during an outage that a long queue outlasts.

## Result on one machine

An idle virtual machine with 32 vCPUs and AVX2, `devnet`'s defaults, commit b24de29. One run, without a replay.

```sh
scripts/test_bed/measure_overload.py --first-rate 80000 --accounts 2000000
```

| Offered a second | Saved a second, in each 20 s | The light member's p99 | p99 of the others' accepted transfers | Aggregate lag | Largest validator |
| --- | --- | --- | --- | --- | --- |
| 80,000 | 79,200 | 0.64 s | 0.68 s | 16 s | 3,489 MiB |
| 125,000 | 121,500 | 1.04 s | 1.8 s | 13 s | 3,505 MiB |
| 156,250 | 126,400 | 1.04 s | 3.5 s | 13 s | 3,505 MiB |
| 252,700 for 300 s | 130,200 to 137,500 | 0.97 s | 4.0 s | 18 s | 3,508 MiB |

No leader was replaced, and the client refused each excess transfer within 0.19 s. The steps of 20 s underestimate the capacity by 5%,
so the offer was 1.9 times the sustained rate.

## Requests of one transfer

On that machine, 40,000 a second had a p99 of 0.40 s. Offered 60,000 to 100,000, the ledger saved only 21,000 to 24,400, although the
validators answered in a mean of 0.2 s. The first guess, the client's timers and HTTP/2 locks, came from its CPU profile and was wrong.

The cause was a lock convoy in the client. Every receipt of a new height queued for the lock that guards the certificate's verification, and took
it in turn. Once that lasted longer than a batch interval, the next height's receipts all joined the queue. A receipt now leaves the queue as soon as
its header is verified (f86dec7). Both clients ran alternately against one devnet, on 32 vCPUs with AVX-512. A replay agreed with every run.

```sh
silverbrook devnet --dir net --validators 4 --accounts 100000 &
silverbrook bench --cluster net --rate 60000 --duration 6 --unbatched --timeout 30 --verify
```

| Client | Saved a second, including the drain | p99, s |
| --- | --- | --- |
| Before | 18,600, 26,900, 24,300 | 13.4, 7.4, 8.8 |
| After | 55,800, 52,100, 54,500 | 0.66, 1.16, 0.90 |

**The target of 100,000 a second is missed.** Offered 70,000 under a profiler, from a cold start, one client saved 45,800, with about a fifth of
its time in locks and scheduling. `bench` also keeps at most 32,768 requests in flight, which allows 100,000 a second only below a mean of 0.33 s.
At 140 µs a request in the client, and 35 µs in each validator besides proving, that rate needs an estimated 28 cores before any proof, so it does not fit
on this machine. Several client machines were not tried.

## A sudden overload

A batcher learned of a backlog only after 2 s, and kept what it had accepted. Its wait had two parts, and neither had a bound in time.

| Part | Change |
| --- | --- |
| Unsent: everything offered in the first seconds | An operation that is unsent after 5 s is refused. That clock stops 2 s after the last receipt, so an outage refuses nothing |
| In flight: 65,536 operations for each member, which take 17 s at 3,750 a second, and cannot be refused | The window starts at one batch. Its allowance then is the most that was saved in 2 s since the last backlog, so a second control cycle is sent at once |

Refusing from the start cannot work, because a control cycle is a sudden overload for 100 ms. A short expiry would bound the second part too, but each expired request costs a call to a quorum.
The gateway keeps its larger window, because it has no queue and refuses beyond it.

Four validators and `bench` on 4 cores of a busy machine, which saved about 9,500 a second. One run each.

| Offered a second | p99 of the accepted transfers, before | After | Latest refusal, after |
| --- | --- | --- | --- |
| 60,000 for 15 s | 24 s | 9.3 s | 6.1 s |
| 300,000 for 10 s | Some had no result 150 s later | 19 s | 10.6 s |

On 32 idle vCPUs with AVX2, one run each, without a replay. The last two rows are `measure_overload.py --first-rate 125000 --accounts 2000000`, whose only step underestimated the capacity.
So the long overload was 1.6 times the sustained rate, and not twice.

| Offered a second | Saved a second | p99 of the accepted transfers | Latest refusal | The light member's p99 | Aggregate lag |
| --- | --- | --- | --- | --- | --- |
| 400,000 for 8 s | 131,500 | 7.2 s | 5.1 s | | |
| 2,000,000 for 5 s | 135,500 | 7.6 s | 5.9 s | | |
| 125,000 for 20 s | 104,600 | 4.1 s | None | 1.29 s | 26 s |
| 209,100 for 300 s | 116,100 to 141,500 in each 20 s | 6.9 s | 5.1 s | 1.02 s | 27 s |

No leader was replaced, and the largest validator had 3,401 MiB.

On 32 vCPUs with a quarter stolen, nine control cycles were saved whole, after 2.3 to 5.9 s (median 3.1), against 2.5 to 3.8 (2.9) before. A ledger that saved only 4,500 a second refused 18% of one.
