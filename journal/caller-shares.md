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
