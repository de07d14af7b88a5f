# Checked payments in one lane

## Problem

A check needs the member's earlier files and commands. Those of `transfer` and of gateways are in the lane `keys`, among all other gateway calls, so a host's
first `submit` read that whole lane. Its time grew with the member's traffic.

## Decision

Under rules version 2, a request with a row guard is linked in the lane `rows` too. Its conflicts do not change. A host reads `keys` only through the seal of those rules.

| Option | Why not |
| --- | --- |
| Ask the member's validator | No proof shows that an answer is complete, and the lock's safety rests on that |
| Move these payments to `rows` | Their keys would no longer exclude the gateway calls with the same key |
| A fourth chain | It changes the index of every chain, and a reader would follow two |

Storage derives links from a batch and its header, and neither names the rules.

| Marker | Result |
| --- | --- |
| A field of the request | A request that waits across the seal would become invalid |
| A field of the header | Every header grows, and each caller of `derive_next` needs the epoch |
| The batch's salt (chosen) | Honest leaders add it exactly under rules version 2. Voters now require it in a batch with a row guard, or a faulty leader could hide a payment from checks |

**Trap.** The validator's search for payments skipped every request of the lane `rows`. A gateway may send a file and the calls of programs in one request, so those calls would have been missed, and paid again by a row.

## Measurement

`scripts/test_bed/measure_keys.py post` made 5.04 million gateway calls of one transfer each, on 4 validators on an idle 32-core AMD EPYC. Then `measure_keys.py submit` paid two rows from a new host, with each build in turn.

| Build | Time, s | Written, MiB |
| --- | --- | --- |
| Before (449543ab) | 2.45, 2.47, 2.53 | 0.37 |
| With the link | 0.11, 0.11, 0.13 | 0.34 |

The time before is that of loopback, with a validator that has many idle cores. `transfer --key` still reads every key once, since it must know whether its own was used.
