# One caller's share of a server

Testers stopped or exhausted a server in five ways, each within the stated limits. The validator already had shares by caller; the gateway, the mirror and some of the validator's queues did not use them.

| Resource | Shared by |
| --- | --- |
| Running calls | `CallPermits`, by `CallerId`. A gateway's caller is a token's name |
| Bodies of running calls | `CallPermits` of their own, one for each 2 KiB |
| Unresolved transfers at a gateway | [An equal share for each name](bugs/token-fills-send-window.md), once the window is full |
| Connections and buffered bytes | The registry closes a connection of the largest `CallerId`, and no longer only of the largest address |
| Blocking threads, and pages of key lanes | A `FairSemaphore` in front of the runtime's own queue |

**Bodies.** Keeping a body's charge against `max_buffered_bytes` was rejected by reading. That limit closes connections, and 2,000 full submissions behind one load balancer would reach it in plain use.
Permits refuse one call instead, and already have a reserve for light callers.
A first version counted bodies as calls. Two members could then push a validator into that reserve, where a share of 47 permits refuses every request of over 94 KiB.
So bodies have their own permits, and a caller that holds none may take one body of any size.

The permit of a body is taken from its `content-length`, before the body is read. At first it was taken afterwards, so a flood of 1 MiB calls was buffered only to be refused, and filled `max_buffered_bytes`.
A refused body must still be read, or the refusal is lost. Over HTTP/1.1 that is paced to 64 MiB/s in all. Over HTTP/2 a pause would stop the connection's other calls, so it is not.

**Lane reads.** Sending old pages to the bulk threads was rejected by reading, because those wait for proofs, and a gateway with a new cache would catch up slowly under load.

**The call log.** A thread of its own writes it, so each submission waits for two hand-overs between threads.

**Cost.** One token name has at most 32,768 running calls and 64 MiB of bodies, where it had 65,536 calls.

## Measured

`scripts/test_bed/measure_shares.py` pays through a gateway, first alone and then beside a caller that keeps 1,000 calls open on one route. It takes the routes from the OpenAPI documents of the validator, the mirror and the gateway.
These are **single runs of a development build on a very busy machine**: all processes shared 4 cores, at a load average of 100 to 220 on 32. Each p99 is of 60 payments, and the usual one was 1.55 s. So they cannot confirm the aim of twice the usual p99.

| Flooded route of the gateway | p99, ms | Growth of its memory, MiB |
| --- | --- | --- |
| Waiting dry runs of 1 MiB, with the permit after the body | 2,034 | 352, and 1,733 connections were closed |
| The same, with the permit before the body | 1,560 | 131, and none was closed |
| Each other read | 1,551 to 1,978 | At most 196 |
| Accounts and grants | 1,640 to 2,366 | At most 189 |
| Files of 1,024 rows | **3,508 to 4,226** | At most 159 |
| Calls of 1,024 transfers | **Some payments failed** | At most 171 |

The last two overload the ledger itself, and the other token's payments wait behind the same member's backlog. Floods of the validator and the mirror gave 1,521 to 2,066 ms, but in 13 of those 33 the starved flood got no response, which the script now counts as a miss.

A release build of bb4b944d then ran three times on a quiet machine with 32 vCPUs, with 53 floods each. The first two runs lost about 300 vCPU-seconds to steal, and missed 11 and 3 floods. The third lost under 1, and missed 4.
The 33 floods of the validator and the mirror ran three more times at d02cbdc4, without steal. The usual p99 was 190 ms.

| Flooded route, in the runs without steal | Another caller's p99, ms | Miss |
| --- | --- | --- |
| Each of the validator and the mirror | At most 260 | None by latency |
| The mirror's feed of a member | 190 | It grew by 346 to 394 MiB. A history path by evidence did so once, by 344 |
| The mirror's statement as CSV | 190 | The flood got no response while it ran, so its share is unproved |
| The gateway's calls of 1,024 transfers | **816**, and 988 and 1,941 with steal | Over twice the usual |
| Each other of the gateway | At most 362 | None |

No fix was tried for these three.
