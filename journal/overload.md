# Overload, and traffic that nothing was tuned for

This covers bursts. [sustained-overload.md](sustained-overload.md) has the later rules for a standing backlog, and load shedding.

Machines: 8-vCPU virtual machines with AVX-512, whose speed varies by up to a factor of 2, joined by user-space tunnels.
2 million accounts. Every figure is one run, and a replay agreed with each.

## Problem

16 validators, 4 of them provers with a machine each and the rest 6 to a machine. 30,000 transfers/s with 250,000/s for 20 s,
about three times what those provers can do, from very uneven members (`--member-zipf 1.5`). Nothing was lost, but:

- The leader received 1,433 Mbit/s. A validator with an overdue request forwarded its whole backlog again each second, and under
  overload every validator has one. On a 1 Gbit/s link the votes would have waited behind that.
- A member was refused only once its oldest request was 5 s old. By then it had queued 5 s of its *offered* rate, which takes many
  times longer to drain. Its client then hedged to other validators, which each accepted as much again.
- A client kept up to 2,048 full requests in flight, and retried each refused one twice a second.

## Changes

| Step | Into the leader | Forwarded per batch and validator | 503 responses | Saved/s, whole run | Median member's p99 |
| --- | --- | --- | --- | --- | --- |
| Before | 1,433 Mbit/s | 2,494 kB | 106,000 | 62,000 | not recorded |
| Resend only the head while batches are full; admit by drain rate | 109 Mbit/s | 92 kB | 397,000 | 85,500 | 3.0 s |
| Also a send window in the client | 81 Mbit/s | not recorded | 19,000 | 63,800 | 4.1 s |

Only the traffic and the 503 columns belong to these changes. The builds differ in other ways, the first run started 5 s late, and in
the third the leader changed and proving moved to shared machines. The two changes of the second row were not timed apart. Its rise in
refusals is the earlier back-pressure meeting a client that retries each request by itself, which led to the window.

With 8 provers on machines of their own and two clients, 320,000/s for 12 s gave 6,300 refusals and 80 Mbit/s into the leader. The ledger saved
about 140,000/s until the backlog was gone, and p99 was under 0.6 s from the next second. The median member's p99 was 2.2 s. Full batches
take longer to prove, so light members do wait longer, but not behind the backlog. No validator passed 5.0 GiB.

**Resending.** If batches have room and a request is still unordered, the leader lacks it, and all is resent as before. If they are full,
the validator resends what a fair leader would order next: 16 batches' worth divided by the number of validators, and at most one batch.
My first version could pass the 16,384 operations that a `Forward` may hold, and the simulator showed honest validators banned for it.

A window on *first* forwards was rejected without a run. At 400 validators it must start near 2,000 operations to fit the leader's pool,
and doubling it each round trip would add most of a second to a burst after idle time.

**Admission.** A member may queue two batches, plus what left its queue at that validator in the last 2.5 s.

**The leader's unchecked forwards** were limited to 8,192 operations per sender in a large committee, and the excess was dropped until the
next resend. A check costs per signature, so the limit now counts requests, with 8 operations as one more. I found this by reading. It may be part of why
the busiest members queued at 100,000/s on 400 validators, but I did not show that. On 6 validators, a member that sent 50,000/s had a
mean of 130 ms from submission to ordering, at a batch interval of 150 ms, and no refusal.

## The look-up of a new request id

Admission searches 10 minutes of history for a reused id. That meant a binary search in each of up to 256 buffered batches and a page read
in each index file: 0.3 ms once a ledger had run for a minute, on one thread, so about 3,000 requests a second per validator. A Bloom filter of finalized ids
(two generations of 4 MiB) brought the mean to under 0.05 ms, and 0.1 ms under overload, where retried ids do hit. For 10 minutes after a restart or a state sync the filter does not cover the window, and
the look-up runs as before.

## What remains

- One client machine that sends 30,000 single-transfer requests a second collapses: once latency passes 1 s, its hedges take its
  own CPU, and it saved 8,500/s while the validators' machines were a third busy. Two client machines carry that rate. The batcher is not affected.
- Each validator with a backlog still reports one overdue request a second to all, and they relay it. In the simulator, with 40 validators and 2 overloading members, those reports
  are 20 MB in 4 s, against 9 MB of forwards (17 MB before). Overload by many members at 400 validators was not measured.
- The gateway has no send window, only its limit of 2,048 unresolved requests.
- With exactly as many dedicated machines as the prover pool, one slow proof moves proving to a cold validator on a shared machine. That
  caused most p99s over 2 s at 30,000/s, whatever the traffic.
- 20 million accounts: under load 15 s after the first start, while the genesis proof was probably still running, 6 validators stalled for 7.9 s and grew to
  11 to 13 GiB. With 6 validators to a 32 GB machine, the kernel killed several. On a later build, 90 s after the start, 4 validators had a p99 of 1.0 s and at most
  5.1 GiB. I did not separate the build from the wait.
