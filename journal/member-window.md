# A member's window, in cost

## Problem

Offered 100,000 single-transfer requests a second, 100 validators took up to 22 s, replaced an honest leader, and left a tenth without a result.
Only the batcher had a window, and it counted operations, although a request of one transfer takes as much of a batch as five.
A batcher's accepted transfers also waited 7 to 19 s at the start of an overload ([sustained-overload.md](sustained-overload.md)).

## Design

Only an unsigned operation can be refused for good. So the window, its queue and its refusals are one type, `SendWindow`, in front of the signature.
The batcher, `bench --unbatched` and programs that sign their own requests share it. The rules are in the crate `hedging`, so the simulator's library clients run them too.

| Rule | Before | Now | Why |
| --- | --- | --- | --- |
| Unit | Operations | Cost, also for deciding whether a request is queued and so not hedged | 1,024 single requests in flight were all hedged |
| In flight during a standing backlog | 2 s of saved operations, plus 2,048 | 1 s, plus 1,024 | The wait in flight cannot end with a refusal |
| First window | 16,384 | 32,768 divided by the members, within 4,096 and 8,192 | A member's share of an overloaded ledger falls with their number. The window triples with each round trip |
| Refusal at once | After a backlog of 2 s | After the queue has *grown* for 2 s of results | The queue of a control cycle or an outage only shrinks. The old condition lasted 6 s, into the next cycle |
| Longest time unsent | 5 s | 5 s, and 4 s while overloaded | It ends the queue that formed before the overload showed |
| The leader's credits | Checked operations | All queued cost | It granted credit with 23,000 requests unchecked |

The gateway has no queue, so its window keeps 2 s and 65,536. It counts long references, and not the envelope, which its calls share.

A validator already refused at `max_unverified_requests` and `max_waiters` before any signature check. It now also repeats the replica's `overloaded` for 100 ms without one,
but only for an unexpired request that the request filter shows as unsaved. Only a correctly signed request starts such a period.

| Rejected | Why |
| --- | --- |
| Refuse in `sign_request` or `submit_request` | A program that starts 20,000 calls at once would begin to fail, and a repeat cannot be told from a first call |
| Refuse at once beyond the window | A control cycle exceeds any window that keeps an overload's wait short |
| A default queue delay of 4 s | After an outage, the whole backlog must be sent within it |
| Check each waiting request at half of its remaining time | Up to six timers a request took about a tenth of the client's CPU time in a profile |

## Result on one machine

Four validators and `bench` on an idle machine with 32 vCPUs. Three alternating pairs of runs, with the window and the credits changed together.

```sh
scripts/measure-devnet --warm-up --validators 4 --accounts 100000 -- --rate 100 --duration 9 --burst 0:0.1:1200000 --burst-period 4 \
    -- --rate 400000 --duration 8 --timeout 20 -- --rate 100000 --duration 10 --unbatched --timeout 15 --verify
```

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| Control cycles | Saved whole after, s | 0.74 to 1.34 | 0.82 to 1.03 |
| 400,000 a second, batched | Saved a second | 148,200 to 150,600 | 149,500 to 153,400 |
| | p99 of the accepted, s | 7.1, 7.1, 7.3 | 5.3, 5.2, 5.2 |
| | Latest refusal, s | 5.1 | 4.1 |
| 100,000 single requests a second | Without a result 15 s after the load | 15%, none, 15% | None; each replay agreed |
| | p99 of the accepted, s | Unbounded, 14.2, unbounded | 6.0, 5.5, 6.3 |
| | Latest refusal, s | No refusal | 4.2, 4.4, 4.3 |
| | Saved a second | 34,200, 41,300, 34,100 | 29,500, 34,200, 31,500 |

The one client process is the limit of the last row, and it now also pays for the refused requests. These runs still had the six timers.
On 4 cores of a starved machine, which saved 3,500 to 4,700 single requests a second, the accepted ones' p99 was 9.3 and 7.4 s, and the latest refusal came after 5.5 and 5.1 s.

## Result on 100 validators

One run on separate machines, with the window but the old credits: 100,000 single requests a second for 30 s. The ledger saved 43,000 to 50,000 a second, every request had a result, and the replay agreed.
But the latest refusal took 5.6 s, the accepted requests' p99 was 9 s, and two honest leaders were replaced, because [the leader's queue was unfair](bugs/fair-queue-serves-small-requests-in-arrival-order.md).

## Simulated

Sixteen validators with `--large-machines 8 --requests 100 --library-clients`, 48 seeds. Cells are the median and the worst seed. No honest leader was replaced.

| Case | Figure | Without the window and the new credits | With both |
| --- | --- | --- | --- |
| Burst | Late p99, ms | 577; 849 | 579; 849 |
| Stall | Longest wait, ms | 4,168; 4,448 | 4,019; 4,382 |
| | Drain, ms | 1,271; 1,608 | **1,392; 2,023** |
| Crash | Late p99, ms | 611; 857 | 611; 857 |
| Junk proofs | Late p99, ms | 559; 680 | 562; 708 |
| Collusion | Seeds that miss a gate | 1 | **2** |
| Control cycles | The first is saved after, ms (median) | 1,214 | **1,355** |
| | Later ones, ms (median) | 1,257 | 1,267 |

"Without" has no window at all, whereas the library had a larger one. The credits and the repair of the fair queue together moved no median of the first five cases by over 17 ms, in a later comparison on 48 seeds.

Offered 60,000 single requests a second for 6 s, one seed without these three changes had 1.3 million refusals by validators and lost its honest leader. With them it had 4,900, and kept it.
