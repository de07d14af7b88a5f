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
often over 25 ms later than the first receipt, which measures distance, steal and honesty at once. A receipt from the secondary blames nobody, because
the own validator has evidently forwarded the request.

**A request that is stuck in a starved validator** was left to the hedge. In those four runs, the slowest 1% reached their validator 4 to 10 ms later than
typical ones and were cut 22 to 44 ms later. To act sooner than a hedge, the client would need an acknowledgement of each admission, and its copies
would be most numerous when every validator is busy.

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

The simulated client now also hedges along one order for each member, as the library does, and not to a random signer for each request.
