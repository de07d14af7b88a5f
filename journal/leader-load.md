# The leader's load, windows and overload

Figures are from the 400-validator runs of [time-budget.md](time-budget.md), unless they are marked as simulated.

## What a leader of 2 vCPUs spends

Cores at 30,000 transfers/s, against the voter on the same host.

| Part | Leader | Voter | Work per second |
| --- | --- | --- | --- |
| Peer threads: system calls and TLS | 0.178 | 0.060 | 9,281 forwards, 813 sums |
| The host outside both validators: the kernel's packets and the test bed's tunnel | about 0.55 more than the median host | | The same frames |
| Replica thread: decoding, queues, ticks | 0.207 | 0.093 | |
| Jobs | 0.366 | 0.278 | 247 checks of 38 signatures, 59 certificates, 28 proofs |
| Of those, fitting and encoding batches | at most 0.03 | | 28 of each |

So a frame costs about 80 µs, and the signature in it 15. Signatures were already verified in batches, and a voter checks the same ones.

The slowest 1% of the waits for a cut were one event: 2,051 of those 2,054 requests arrived within half a second. The leader went on cutting, at most 117 ms apart, but its batches
held 442 to 1,064 operations, and then 5,072 and 5,701. The requests were stuck before its queue, so the remedy is fewer frames, and not more cuts.

## Merging forwards (R6)

| Option | Verdict |
| --- | --- |
| Align each validator's forwards to the next cut | No gain: a member already sends less than one request per batch |
| A longer linger | Adds its own length to every transfer |
| Attach requests to votes and sums | Adds up to a batch interval |
| One merger for each request | A pause of that machine would delay the request |
| **Every merger of the part gets each request** | Chosen. One faulty or paused merger costs nothing, and the leader skips the copy |

A merger verifies signatures, so an invalid request still names its sender at each hop. Without that, a faulty validator could have an honest merger banned.

Simulated, with 100 validators, 9,000 requests/s and a leader of 2 vCPUs, over 6 seeds:

| | Frames with requests at the leader, per batch | Mean wait for the cut, ms | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Direct | 300 to 330 | 57 to 68 | 287 to 340 | 381 to 543 |
| Merged | 70 to 140 | 60 to 71 | 298 to 340 | 392 to 460 |

**The simulator shows no gain in latency**, because its leader is not short of CPU at this load. With a leader that pauses for up to 150 ms, the first version was worse on 3 of 3 seeds, by 17 to 57 ms at
the median; that was not repeated with the final one. Two findings changed the design:

- In the first seconds, a part can span sites, and p99 rose from about 470 to up to 820 ms. So the leader names mergers only within a site.
- At 1,000 requests/s, merged messages are as many as the forwards, and 5 to 10 ms later. So merging starts at 3,000.

With `--steal 100`, merging forced on and 4 to 6 seeds each, the mean p99 from 5 s after the onset went from 1.21 to 1.19 s after a crash, from 1.28 to 1.18 under junk proofs, and from 1.63 to 1.44 under collusion.
Under collusion the settled p99 was 1.24 to 1.48 s, against 0.92 to 1.48, and on one seed the faulty leader was still in office after 12 s, against about 11 s without merging.

On 100 real validators, in two alternating pairs with a leader of 2 vCPUs. The new build also had pipelined rounds and 27 batches a second instead of 16, so this is not merging alone:

| | Before | After |
| --- | --- | --- |
| Frames with requests at the leader, per second | 8,425; 7,824 | 1,449; 1,378 |
| Busy vCPUs of its host, above the median host | 1.12; 0.93 | 0.16; 0.65 |
| Its peer threads' wait for a core, in cores | 0.76; 0.76 | 0.22; 0.47 |
| Typical wait for the cut, ms | 54; 67 | 47; 48 |
| The same for the slowest 1% of transfers | 97; 102 | 112; 147 |

**The cost is at the mergers.** That bed has three large machines a site, and two of them collect and merge. Their median proof took 70 to 100 ms, and that of the others 49 in distant sites and 60 to 103 in the leader's.
So 70 to 83% of the proofs went to other sites than the leader's, against about 10% before, which is 9 to 19 ms further. More batches also need more provers, and the shares of merging and collecting were not separated.

One test of collectors failed after this change, by chance: with and without merging, 2 of 12 seeds still had collectors that delay their sums after 3 s.
A draw could name the same faulty ones again. Now it prefers others, and 0 of 12 fail.

## Cuts

At 300,000/s the leader cut 13 batches a second where 33 were allowed. Fitting took 20 ms as a job, its replica thread waited 44 ms a batch for a core, and no other cut could start meanwhile.
Fitting and encoding now run on the replica thread. Simulated with `rate --validators 100 --weight 4 --leader small`, two seeds saved 160,000 and 154,000 a second instead of 141,000 and 128,000.
The simulator charges nothing for fitting, so that is only the gain from the waits.

## There was no slow drain

The run at 300,000/s had a p99 of 18 s, nearly all before admission, with idle load hosts. That looked like the earlier defect, in which clients left their own validators. Its receipts show otherwise:

| Seconds | Saved per second | Of member 0, which offered 17,300 |
| --- | --- | --- |
| 8 to 22, under load | 85,000 to 268,000 | 0 to 1,024 |
| 23 to 29, after it | 224,000 to 329,000 | 1,000, 7,000, 7,100, 13,200, 25,400, 44,600, 76,200 |

The ledger was saturated until the last second, and the heaviest member got all capacity that the others left. At 200,000 of 300,000 a second, an equal share is about 800, so its
transfers of second 6 wait until second 24. They wait unsigned in the client, by design. Only capacity shortens that.

## Credit (R1)

A window did pace a burst: it doubles with each batch that acknowledges it, so 40,000 transfers take six of those round trips.

| Option | Verdict |
| --- | --- |
| Larger initial windows | Every change of leader under overload would resend that much from each validator |
| Scale a window by the member's share of recent batches | Estimated at five round trips instead of six, for a member without a history |
| **The leader grants its unused room** | Chosen. One round trip, and no answer under overload. Faulty validators can use up the credits, which leaves the old rule |

Simulated, with 128 validators and three seeds, one member's 40,000 transfers after 4 idle seconds waited up to 278 to 497 ms for a cut, and now 72 to 135. Spread evenly over the members they wait 77 to 130.
Within 120,000 transfers the old window was hidden behind the proofs of full batches.

## Overload (G4)

**Clients.** By default a batcher queued 524,288 operations, which is 11 minutes at 800 a second. `sheds_load` could not be the default, because it refuses a control cycle and anything during an outage.
Now the queue holds two windows once completions have shown a backlog for a period, which neither of those does. What was accepted before that still waits its turn.

**Light members.** Their requests are in the next batch, but every earlier batch is finalized first, and the window of O5 allowed 1.6 s of them. Simulated, two seeds each:

| Case, 100 validators | Light members' p99, s | Saved per second |
| --- | --- | --- |
| `overload --weight 4`, before | 2.5; 2.1 | 196,000; 195,000 |
| The window covers a proof and timely votes | **1.5; 1.3** | 210,000; 195,000 |
| `overload --large-machines 32 --peak-rate 600000 --steal 60`, before | 3.5; 2.4 | 164,000; 273,000 |
| The same rule | **1.8; 1.3** | 254,000; 265,000 |

The steady p99 is 0.4 to 0.5 s, so **G4's factor of 2 is still missed**. A proof of the largest class alone takes over half a second to reach the leader.

The rule costs throughput where nothing else limits it. With 100 large machines and 500,000/s offered, one seed saved 442,000 a second instead of 492,000. At 250,000/s with uniform keys, nothing changed.

| Rejected | Why |
| --- | --- |
| A fixed period of 0.6 `B`, on an earlier build | p99 1.1 to 1.3 s, but up to 18% less throughput, and slow provers need a longer one |
| The rule at any load | With `--steal 100`, one crash seed rose from 0.97 to 1.2 s, and collusion on two of three |
| Only while votes are delayed | One seed of four stayed at 3.5 s |
| Only once the queue holds half as much as the window | 462,000 a second at 500,000, and one seed stayed at 2.5 s |

## Single requests at 100,000 a second

Four clients offered that to 100 real validators with 4 vCPUs. The ledger saved 45,000 to 50,000 a second, and 43% were still unknown 25 s after the load.

**The limit was the leader.** A request cost it about 30 µs: 13 for the signature, 12 on the replica thread, which ran or was runnable 91% of the time, and 5 for the link. 100,000 a second would need 3 cores before anything else. That stands.

**The collapse was one client.** The three others drained. It fell to 2,000 a second while the ledger finalized in 100 ms, and its receipts came up to 15 s after their heights were final.
My first guess was the timers of 32,768 requests in flight, which led a local profile. A bound on those saved no CPU time per request, and only lowered the rate.

The code explains the 15 s otherwise. Each verified height woke every receipt that waited for any height, and the lock for the next check passed to a task behind all of those. Once such a sweep outlasts a batch interval,
the client verifies fewer heights than the ledger adds. Its requests then spread over ever more heights, here about 200 to each. The lock now blocks the thread, for one pairing check, and nothing waits asynchronously.
The run was not repeated, so this cause is inferred. On one busy machine, with only 6 heights a second, the convoy did not form: in four alternating pairs, the old client saved 75,000 to 109,000 requests and the new one 42,000 to 95,000.

## What is left of a request's cost

A profile of a leader at 4,700 single requests a second, on a busy machine, and one of the leader of 400 validators at about 8,000 requests a second. None was taken at 50,000.

| Part | 4 validators | 400 validators | Can it go? |
| --- | --- | --- | --- |
| Signature check | 11 µs; 40% is the decompression of `R` | About 0.2 core. A group has few requests of one member, so each key is multiplied | No. The leader is banned for an invalid request, and a collector may be faulty. Larger groups would wait before the cut |
| The replica thread, above a voter's | 5 to 6 µs | About 0.08 core | It has no large item: hashing of ids is 9% of the thread, look-ups of ordered ids 6%, and the fair queue about 8% |

So nothing was changed. Dropping one of the five look-ups of an id would save an estimated 1% of a request's cost.
