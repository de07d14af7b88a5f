# One caller's share of a server

Testers stopped or exhausted a server in five ways, each within the stated limits. The validator already had shares by caller; the gateway, the mirror and some of the validator's queues did not use them.

| Resource | Shared by |
| --- | --- |
| Running calls | `CallPermits`, by `CallerId`. A gateway's caller is a token's name |
| Bodies of running calls | `CallPermits` of their own, one for each 2 KiB |
| Connections and buffered bytes | The registry closes a connection of the largest `CallerId`, and no longer only of the largest address |
| Blocking threads, and pages of key lanes | A `FairSemaphore` in front of the runtime's own queue |

**Bodies.** Keeping a body's charge against `max_buffered_bytes` was rejected by reading. That limit closes connections, and 2,000 full submissions behind one load balancer would reach it in plain use.
Permits refuse one call instead, and already have a reserve for light callers.
A first version counted bodies as calls. Two members could then push a validator into that reserve, where a share of 47 permits refuses every request of over 94 KiB.
So bodies have their own permits, and a caller that holds none may take one body of any size.

**Lane reads.** Sending old pages to the bulk threads was rejected by reading, because those wait for proofs, and a gateway with a new cache would catch up slowly under load.

**The call log.** A thread of its own writes it, so each submission waits for two hand-overs between threads.

**Cost.** One token name has at most 32,768 running calls and 64 MiB of bodies, where it had 65,536 calls.

## Measured

`scripts/test_bed/measure_shares.py` pays 25 times a second through a gateway, first alone and then beside a caller that keeps 1,000 calls open on one route.
This is **one run of a development build on a very busy machine**: four validators and the gateway shared 3 cores, at a load average of over 100 on 32. Each figure is of 200 payments.
The usual p99 varied fivefold, so the run shows that no payment failed, but cannot confirm the aim of twice the usual p99. The second row misses it. The earlier release was not measured.

| Flooded route | p99 alone, ms | p99 beside it, ms | That server's peak memory, MiB |
| --- | --- | --- | --- |
| Gateway: a balance at a future height | 280 | 383 | 83 |
| Gateway: waiting dry runs of 1 MiB | 406 | 969 | 526 |
| Gateway: a balance | 533 | 744 | 202 |
| Gateway: the list of accounts | 971 | 1,240 | 188 |
| Gateway: the feed | 1,250 | 1,711 | 243 |
| Gateway: a statement | 1,415 | 1,012 | 172 |
| Validator: a key lane | 565 | 729 | 1,882 |
| Validator: a feed's proof | 515 | 708 | 1,883 |
| Validator: a statement as CSV | 623 | 782 | 1,883 |
| Validator: all accounts | 763 | 688 | 1,882 |
| Validator: a balance's proof | 809 | 603 | 1,882 |

The validator, which also proves, had 1,882 MiB without a flood. The gateway had 48 MiB before the first.
