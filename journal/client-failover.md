# Failover from a validator that is silent, slow or lying

**Problem.** A member's validator can accept a request and never forward it. The client cannot tell that from a
slow ledger, and each hedge costs another validator a signature check and a forward. The options below were
rejected by working through cases, not by measurement, unless a figure is given.

| Option | Why not |
| --- | --- |
| Always hedge after 1 s | On a ledger whose finality takes 2.5 s, every request is sent three times |
| Hedge at twice the average latency | A validator that forwards late raises the average, and so its own allowance |
| Time only the last attempt | With a true latency of 1.2 s the sample is 0.2 s, so the client hedges forever |
| Suspend whoever misses the hedge delay | One ledger-wide stall suspends all honest validators, and all members herd onto the few not yet tried |
| Readmit a validator after a probe | A censor returns the receipt once the twin attempt has ordered the request, so it passes every probe |

**Decision.**

- The hedge delay is 1.5 times the time from a batch's *timestamp* to its receipt, plus 250 ms, between 1 and
  5 s. Late forwarding cannot raise it. Withholding receipts can, so one request every 2 s hedges at 1 s regardless.
- Slowness blames nobody. It only moves that member's cursor along its own random order of validators, for 5 minutes.
- Only evidence suspends a validator, for all members in the process: a prompt failure (2 s), silence for 750 ms
  after another validator delivered the receipt (2 minutes), or a response that does not verify (10 minutes).
- A statement of absence before the local expiry time counts as a failure. Otherwise one liar could end the
  attempts to get a request ordered, and make the client call all 400 validators for each request.

**A cost found by accident.** A profile taken while no validator was up showed 43% of the client's time in
the suspension list: each retry scanned 400 entries, with a lock and a clock read for each. Reading both once
per scan cut user CPU for 3 s of 30,000 transfers/s with all 400 down from 8.2 and 7.5 s to 4.6 and 6.6 s
(alternated, on a heavily shared machine). System time rose from 2.3 and 2.5 s to 3.5 and 4.2 s, so the total
gain is within the noise.

## Where a member goes next

Once leaders and provers were replaced quickly, simulated p99 figures of 2.5 to 4.1 s remained with 5 of 16 validators silent. Traces by member showed why.
Any stall that took latency just past the hedge delay moved *every* member to a random validator, a third of them to a silent one, and some of those to another.

| Change (simulated, peak load, `sleeper`; each row includes those above) | Worst p99 |
| --- | --- |
| Once the route moves, all requests that wait at the old validator hedge at once | 2.9 s in 6 seeds, with bursts of 10,000 operations |
| The route moves only if the receipt is still missing half a finality delay after the hedge | 1.5 s in 6 seeds; 4.1 s without a second primary |
| The next validator is a signer of the highest certificate | 1.5 s in 8 seeds; 2.1 s without a second primary |

The second row also has a change in the choice of provers. A fixed quarter of the hedge delay instead of half a finality delay was wrong: on a ledger with a finality of
under 250 ms, a silent validator was never left, which an existing test caught. Signers are a hint and no guarantee. If the faulty validators vote but drop requests,
up to half of the signers are faulty, against a third of all.

A member whose validator falls silent still waits 1 s for its first hedge. With 16 members that is about 0.3% of a 12 s period for each such validator, and
it is most of what is left of the `sleeper` tail. A shorter delay would move members off their own validators at every leader change.

**A regression that the figures exposed.** Several kinds then had a p99 of exactly 1,000 ms. A validator that forwards requests but is itself behind never gives the receipt.
The hedge got it at once, before the route would move, so the member stayed and paid the hedge delay on every request. The route now also moves if the first validator
has not responded by then. `flood` at 16 went from 1,000 to 590 ms.

## A paused site

With a whole site paused, its members took up to 8.7 s to fail over. A submission is silent until finality, so the first
hedge waits longer than finality takes, and one hedge in four then went to another paused validator, after which the
interval doubles.

| Option | Why not |
| --- | --- |
| Hedge earlier, or to several validators | Every slow batch multiplies the requests |
| Shorter HTTP/2 ping timeouts | They close the connection, with all its calls, whenever either side is busy, and do not say where to go |
| Tell the client the sites | More configuration, and failures do not always follow sites |

Instead, after 400 ms without a byte from a validator, the client calls its `/health`. After 300 ms more it calls that of 8
others too, and moves to one that answers while the first still has not. All calls share one probe, and a busy
member, which gets receipts all the time, sends none.

With 5 of 16 validators stopped by SIGSTOP under 800 transfers/s on one shared machine, the slowest transfer took 2.4, 2.5
and 2.3 s before, and 1.0, 0.9 and 0.9 s after. The two builds ran one after the other, and the later one also had other
changes to hedging, so this does not isolate the probe. It was not repeated at 400 validators.

## Evidence before a route moves

With a site's 100 validators cut off or wiped, their members' p99 stayed near 1 s for 15 to 25 s: a hedge delay of 0.7 s, plus a receipt. The route moved without evidence in three places.
It returned to its own validator after a health check, or 2 s after a refusal. It left a silent validator for the next signer, and not for the one that had answered. And while the own one was suspended,
the first choice changed with each certificate's signers.

| Option for the return | Why not |
| --- | --- |
| Check `/ready` instead of `/health` | The validator judges itself. One that is cut off learns that only from the requests that it fails to forward |
| Ask it for a receipt, as the secondary | Shows that it receives heights, but not that it accepts requests |
| **Send it a copy of one call every 2 s, and return if it answers within 250 ms of the first result** | Chosen. It works for reads too, and no request depends on the copy |

A censor still passes the trial, as the first table says, so the time away still doubles after each return that ends in a hedge.

The first hedge now goes to three validators if the member has had no result for 0.7 s. A budget of 8 small requests or one full one bounds that, and 16 results pay for one more.
So a stall of any length costs at most 16 further copies for each member.

The slowest request in ms, simulated with 5 of 16 validators sending junk shards, on 48 seeds with and without a faulty leader:

| | Median run | The worst three runs |
| --- | --- | --- |
| Before | 1,565 | 3,060, 2,415, 2,335 |
| The first hedge goes to three | 1,538 | 2,521, 2,318, 2,260 |
| The route moves to the validator that answered | 1,566 | 2,335, 2,331, 2,314 |
| Both | 1,518 | 2,237, 2,115, 1,875 |

The simulated client had left a faulty own validator before any receipt, which the library never did, and had counted a refusal as a hedge. All four rows have the corrected model.

Other simulated cases, on 48 seeds each, with 22 validators unless the row says otherwise. Each cell has the median and the worst run, in ms:

| Case | Figure | Before | After | Runs that fail a gate |
| --- | --- | --- | --- | --- |
| Junk proofs | Slowest request | 2,102; 3,778 | 2,064; 4,200 | 3, then 4 |
| Crashes | Slowest request | 1,420; 3,514 | 1,396; 2,510 | 8, then 3 |
| Collusion | Slowest request | 2,976; 4,277 | 2,960; 4,251 | 7, then 3 |
| A stall | Drain | 1,516; 3,144 | 1,624; 2,590 | 0, then 0 |
| A stall at 7,500 requests a second, 16 validators and a small leader | Drain | 5,050; 9,255 | 5,341; 12,805 | 1, then 2 |
| Overload, 16 validators | Light members' p99 | 1,070; 1,233 | The same | Not checked |

With junk proofs, 3 of 48 runs still have a request of over 3 s.

### On real processes

16 validators shared 4 cores of a busy machine, at 240 transfers a second. Four lost their links to the other twelve for 26 s, while clients still reached them. The old and the new client sent for those four members at the same time.
From 5 s after the onset, the old one's p99 exceeded that of the other members by over 250 ms in 2, 6, 4 and 8 seconds of four runs, and the new one's in none. In the first run, the starved ledger stalled after 17 s.

Both clients followed the other members when the four were killed, stopped, unreachable or wiped, and when the clients were cut off with them. So the wiped site's delay was not reproduced at this size, where a wiped validator catches up within seconds.

### A validator that stalls after its trial

On 100 real validators at 2896143a, a cut-off site's members had a p99 of 290 to 340 ms from 5 s after the onset. After a wipe, 7 of 25 members still had one pause in their heights, of up to 0.7 s,
1 to 6 s after their validator was ready and while it still fetched old history. Those validators had spent 1.4 to 4.4 s on look-ups of requests.
The likely cause, from reading: until the request filter is refilled, a look-up indexes the heights that have just arrived, on the admission thread.

Forwarding before the look-up would remove that, but a saved request could then get the replica's refusal instead of its receipt. It was not built.
Instead, for 10 s after a return, the secondary gets each request too, as it does for a starved validator. That covers any pause of a validator that has just come back. The simulator's clients do not model these copies.
