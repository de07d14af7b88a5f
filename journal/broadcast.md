# Broadcast of batches and proofs

## Problem

At 30,000 transfers/s and 10 batches/s, a batch is about 80 kB and its proof about 330 kB. Sending
both to 399 peers is 13 Gbit/s at the origins, against a 1 Gbit/s link.

## Choice of code

The origin gives one Reed-Solomon shard to each relay, and each relay sends it to everyone. The table
gives the probability that too few sampled relays are honest when a third of the validators are
silent but connected (hypergeometric, computed).

| Validators | 16 of 32 | 32 of 64 | 43 of 128 |
| --- | --- | --- | --- |
| 100 | 4.3e-3 | 9.0e-9 | |
| 400 | 1.3e-2 | 7.8e-4 | 1.9e-22 |
| 1,024 | 1.5e-2 | 1.4e-3 | 4.6e-17 |
| Bytes received per payload byte | 2 | 2 | 3 |

16 of 32 fails often enough to set the p99. 43 of 128 costs half as much bandwidth again and twice the
messages, to avoid a failure that a pull repairs anyway. So the code is 32 of 64. Up to 65 validators,
every peer relays and any `n - 1 - f` shards suffice, which cannot fail. A payload whose copies sum to
2 MiB or less goes directly, because 17 ms of sending is about the cost of the second hop.

The code has since become 28 of 64 ([adversary-defences.md](adversary-defences.md#dead-relays)).

## Relay count on real machines

128 shards per batch are most of a validator's messages, so I tried 12 of 32 (commit b5a17eb).
100 validators on 26 machines, uncapped links, 30,000/s, run alternately:

| Code | p50, ms | p99, ms | Cores of a voter | Mbit/s received |
| --- | --- | --- | --- | --- |
| 28 of 64 | 484, 493, 501 | 914, 918, 824 | 0.51, 0.53, 0.52 | 114, 113, 116 |
| 12 of 32 | 488, 478, 497 | 805, 764, 865 | 0.50, 0.51, 0.50 | 127, 129, 129 |

Half the messages save 0.02 core, a third of my estimate, for 12% more bytes. At 400 validators a relay would also send 13 MB per proof instead of 5.7, which
is 106 ms instead of 45 on a link of 1 Gbit/s (computed). So 64 stays.

## Designs rejected on paper

- **The origin chooses the shard counts** from the number of connected peers. A faulty origin would
  choose one original shard, and 64 relays would each send 4 MiB to 398 peers. The code now depends
  on the committee size alone, and a proof's payload has a lower size limit than a batch's.
- **Blame an origin for two headers under one topic.** Proof bytes are not deterministic and relays
  are sampled, so an honest origin that restarts signs a second header. A second header is dropped
  without a signature check. Consensus detects equivocation from the signed blocks.
- **Evict from the origin that holds the most memory.** With 133 faulty origins sharing 64 MiB, each
  holds under 500 kB, so the honest leader with one large batch in flight would be the one evicted.
  The oldest unfinished instance is evicted instead: an honest one completes in two hops, and a
  1 Gbit/s link needs half a second to carry 64 MiB.

## What remains

A faulty origin can still make its relays send about 12 times its payload, once per admitted topic.
The caller's admission rules are the only bound on that.
