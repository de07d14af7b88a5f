# Receipts from a second validator, and three copies of an omitted request

## A starved own validator

In four of six runs on 100 real validators, the slowest 1% lost 212 to 261 ms between the first certificate and their own validator's finalization.

| Option | Result |
| --- | --- |
| Hedge sooner | Sends the request again, and most often when the whole ledger is late |
| Ask for the receipt once it is late | The work grows with lateness, and the delay before the call is lost |
| Ask only while samples show that the own validator lags | Fewer calls, but under overload half of all members see a lag, and a first pause is missed |
| One poll for all receipts of a member | A new route, which also returns the receipts of the member's other clients |
| **Always ask one other validator, once** | Chosen. One cheap call for each request, whatever is late, and at most 2,500 a second from one process |

The call names `since_ms`, so the validator's request filter answers it without a look-up. The client knows no sites. It replaces a secondary that is
often over 25 ms later than the first receipt, which measures distance, steal and honesty at once. A receipt from the secondary blames nobody, and moves no route.

## A request that is stuck in a starved validator

Wrong guess: that the hedge is enough. In those four runs, the slowest 1% were cut only 22 to 44 ms later than typical ones. But once receipts came from the secondary, two runs on 100 real validators
had a worst member's p99 of 601 and 865 ms. The slowest sampled transfers of those members had waited 160 to 430 ms between their arrival and the cut, against 48.

| Option | Result |
| --- | --- |
| An acknowledgement of each admission, and a copy if it is late | A further call, and most copies when every validator is busy |
| Send to the secondary instead | No further work, but a faulty secondary then costs a hedge delay, and the member loses its own share |
| **Send to both for 5 s after the own receipt has lagged by 120 ms** | Chosen. It stops when finality takes over 300 ms, and omits large and queued requests |

`case steady --validators 100 --steal 120 --leader large --duration 14 --seeds 4 --library-clients --requests 1000`, simulated, with only this rule switched:

| From second 11 | Off | On |
| --- | --- | --- |
| p50, ms | 342, 314, 322, 303 | 330, 312, 319, 299 |
| p99, ms | 595, 410, 430, 481 | 459, 391, 404, 376 |

## Faulty validators in a row

A validator that accepts a request and cannot forward it cost one hedge delay, and the delay doubled from the third on.

| Option | Result |
| --- | --- |
| Every hedge goes to three | Triples the copies in a stall, whose backlog a small leader already drains slowly |
| Only a member's oldest request goes to three | Little work, but its other requests wait for that receipt and then for their own |
| **Three at once if the ledger advances without the request** | Chosen. The polled certificate also names current signers, so banned validators are skipped |

A member without any result for a hedge delay polls one random validator's height every 100 ms, and more rarely as the wait grows. The batches must span 250 ms,
because the first one after a stall cannot hold every member's request. Requests of over 512 operations do not fan out: under overload a heavy member's
turn comes only every 2 s.

## Simulated results

`case junk-proofs --validators 100 --steal 100 --duration 15 --seeds 3 --library-clients`. The first change acts before the onset, and the second on the slowest request.

| | Before | After |
| --- | --- | --- |
| p99 before the onset, ms | 756, 534, 646 | 643, 450, 510 |
| Slowest request, s | 3.6, 3.4, 3.4 | 2.6, 2.2, 2.7 |

With 67 validators and 100 requests a second, the slowest request of 20 seeds took 1.7 to 6.1 s, and over 3 s on 5. Before, 16 seeds took 2.0 to 12.9 s, and over 3 s on 11. The replica
changed between the two. The copies for a starved validator make no difference there: the median settled p99 is 1,015 ms with them and 1,022 without, and the worst 2,008 and 1,217.

The simulated client now also hedges along one order for each member, as the library does, and not to a random signer for each request.

## The limit of 2,500 calls a second

On 400 real validators at f703c747, 71% of the slowest 1% belonged to the 7% of members whose own validator's host lost over one vCPU. They lost 140 ms after the first certificate despite the secondary.
The load hosts were 72% idle, so the client's CPU was the wrong guess. One load host had the 100 busiest members, whose requests exceeded the limit of one process.

| Sampled transfers of members with a starved validator | The busiest load host | The other three |
| --- | --- | --- |
| All | 824 | 371 |
| Over 100 ms from the first certificate to the receipt | 79 | 3 |
| Of those, without an earlier receipt from the secondary | 76 | 0 |

The limit is now one call per linger for each member. That covers every request of a member that batches, however many members share a process. Members that do not batch make at most 6,400 such calls a second together.

## A secondary that is starved too

A secondary stayed while under a third of its receipts were late, and a starved validator is punctual most of the time. One receipt that is over 60 ms late now replaces it.
I replayed the rule on the finalization times of that real run, with a request from every member at every height. The figure is the worst member's p99 of the time from its site's median validator to its first receipt, on three seeds:

| Rule | ms |
| --- | --- |
| Before | 94, 62, 57 |
| Replace after one lag of 120 ms | 62, 62, 60 |
| **Replace after one lag of 60 ms** | 46, 40, 41 |
| A penalty in proportion to the lag | 73, 60, 124 |

Each member still chose about two secondaries in 45 s. Simulated with 22 validators on 48 seeds, the median p99 from 5 s after the onset went from 836 to 830 ms with junk proofs, from 812 to 822 with crashes, and from 857 to 843 with collusion.

**Tried without gain:** copying requests to the secondary after an own lag of 60 ms instead of 120. In the trace, that covers 35 instead of 31 of the 36 sampled transfers that were cut late, and copies 12% of all instead of 7%.
Simulated with 40 validators and `--steal 120` on 48 seeds, the median p99 went from 352 to 347 ms, and the mean from 377 to 384.

The linger and the client's CPU were left alone. In that run the slowest 1% reached their validator after 19 to 29 ms, and had their receipt 5 to 13 ms after it had finalized.
