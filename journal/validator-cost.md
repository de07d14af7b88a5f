# Memory and CPU of a validator that is not proving

## Problem

At 400 validators and 30,000 transfers a second, such a validator had 470 to 560 MiB resident and used 0.54 core. The
targets are 512 MiB and 0.5 core. All figures below come from a 32-core machine with a load average near 90, so they are
noisy. The run with 400 validators was not repeated for them.

## What the memory is

A temporary counting allocator compared live bytes with resident ones, on 24 validators with 100,000 accounts at 1,500
transfers a second for 35 s. Each row is one run, and covers the 8 smallest validators.

| Setting | Live | Resident | CPU per height |
| --- | --- | --- | --- |
| Purge delay 60 s, huge pages | 24 MiB | 205 to 225 MiB | 40 to 48 ms, and one at 109 |
| Purge delay 1 s, huge pages | 23 MiB | 127 to 135 MiB | 42 to 51 ms |
| Purge delay 60 s, no huge pages | 23 MiB | 88 to 91 MiB | 38 to 47 ms |
| Purge delay 60 s, huge pages at start and while proving (in use) | not counted | 107 to 113 MiB | 35 to 46 ms |

So most of it was the allocator's slack, and no cache of ours. mimalloc gives each thread a 4 MiB page for each size
class from 84 to 512 KiB, the range of batches and proofs, and asks for transparent huge pages, which make the unused
parts resident. The node now turns new huge pages off once the accounts are loaded, and on while it proves or stands
by; provers had 96 to 99% of their memory in them. A state that is loaded later, by a state sync, gets small pages; that
cost was not measured. Building mimalloc with `MI_ENABLE_LARGE_PAGES=0` was not tried. At 2 million accounts an idle
validator had 140 MiB resident before the change.

Earlier attempts misled: on an overloaded machine most validators became backup provers, and one such run suggested
that turning huge pages off made things worse.

## Deduplication keys

The largest live structure after the accounts holds the keys of unexpired requests. In one hash table, 800,000 keys fit
2^20 buckets, but deletions leave tombstones, so the table doubled while the old one was still allocated. It is now one
table per member. The module alone, with 1,000 requests per batch, 8 batches a second and a 100 s expiry, three runs each:

| Version | Peak | Final | Slowest batch | CPU per batch |
| --- | --- | --- | --- | --- |
| One table | 115 MiB | 83 MiB | 74 to 106 ms | 1.6 to 2.0 ms |
| Per member, even traffic | 60 MiB | 60 MiB | 10 to 18 ms | 1.6 to 1.9 ms |
| Per member, skewed traffic | 72 MiB | 72 MiB | 17 to 21 ms | 1.6 to 1.7 ms |

The slowest batch ran on the replica thread, at about the same height on every validator. A vector of tables instead
of a `BTreeMap` of them gained nothing measurable.

## A former prover

`crates/validator/node/tests/memory.rs` prefaults 256 MiB, holds 100 MB of keys, drops both and releases: 21 MB stay resident, in
a second period too. The suspicion was that memory of threads that have exited, or memory scheduled under the 24-hour
delay, would stay. It does not. The test covers the allocator calls, not the timers that make them.

## CPU

| Change | Benchmark | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Transfer keys are decompressed once | `measure_signatures`, minimum of each of 3 runs | 8.7, 11.2, 8.6 ms | 7.0, 9.0, 7.1 ms | No |
| The same | Medians | 12.6, 12.0, 8.8 ms | 8.1, 9.9, 9.9 ms | |
| Load each level's children before hashing it | `measure_apply`, medians of 8 runs | 13.3 to 15.8 ms | 13.5 to 17.8 ms | No |

The first saves about 1.7 ms a batch, or 0.013 core. It needed our own batch equation, because `ed25519-zebra` takes
only encoded keys. Tests compare it with that library's single verification on all 196 small-order pairs, on points of
mixed order, on an unreduced scalar and on every flipped bit. It is commit 2679fd4, and it was taken out again: a
home-made signature check that every validator must agree on is too much risk for 2.4% of a validator's CPU. It [returned later](request-cost.md).

The second was a wrong guess: `hash_pairs` already loads 32 pairs before it hashes, so the misses overlap. Prefetch
instructions that overlap them with the hashing were not tried. Neither were reuse of the Reed-Solomon buffers, or a
faster hasher for maps whose keys members choose.

## At 10 batches a second

16 validators on 8-vCPU virtual machines, 30,000 transfers/s in 2,700 requests, 2 million accounts. A profile with call graphs is flat. In cores:

| Threads | Cores | Largest parts |
| --- | --- | --- |
| Replica | 0.14 | BLS certificates and votes, Reed-Solomon, wake-ups |
| Jobs | 0.14 | Proof verification 53%, request signatures 22%, rayon yielding before it sleeps 10% |
| API and admission | 0.10 | 170 calls a second; at 400 validators each gets about 20 |
| Peer links | 0.08 | Over half in system calls |
| Read store | 0.056 | Poseidon2 38%, cache misses in the tree 28% |
| Storage | 0.035 | |

The shares come from a run at 6.7 batches a second.

**Applying batches in groups** while nobody reads took the read store from 0.056 to 0.036 core (one run before; 0.036 and 0.037 in the two after, and 0.025 to 0.037
in others). Up to a second of batches is hashed at once, so hot accounts and the upper levels are hashed once. It costs the first read after 10 s without one
about 35 ms, and a backup prover as much for its copy of the state. The roots between a group's batches are no longer recomputed here; their proofs were verified,
and every state that can be read is still compared with its certificate. Deferring only the hashing, inside `State`, was rejected because any reader could
then have to hash under the lock.

The total did not move beyond noise: 0.54 core before, and 0.38 to 0.65 after. The same work took 0.42 core on one machine and 0.58 on its neighbour. **The
target of 0.5 core is not reliably met.** What is left is mostly per batch: about 10 ms to verify its proof, and the coding and encryption of 580 kB of proof shards.

## Thirty minutes

6 validators, 30,000 transfers/s without a break, 54 million transfers, three changes of leader; the replay agreed. Four validators were constant to within 4 MiB
from the fifth minute on, at 3.3 to 5.2 GiB. One stepped from 2.4 to 2.6 GiB, and so did the last, which then left proving duty and fell to 0.4 GiB. A prover keeps its peak
on purpose, so such a step, which an earlier run had left unexplained, is a new peak and not a leak. The disk grew by 16 bytes per transfer.

## Smaller costs per batch

The replica thread of a voter spends 42% on BLS: three certificates and three votes per batch. Without signatures and proofs, in a
profile of 400 simulated validators, BLAKE3 took 21%, the erasure locator 10%, the rest of decoding 4%, and copies 9%.

| Change | Effect, in 66 validators on one machine at 3,000/s with [simulated proofs](high-rates.md), three alternating runs |
| --- | --- |
| The erasure locator is evaluated at 128 positions, not 65,536; digests use a buffer on the stack | Replica thread: 0.114 to 0.118 core before, 0.111 after, together with the next row |
| The replica thread sleeps until enough shards can have arrived | 346 to 357 wake-ups a second before, 317 to 320 after. On loopback shards arrive together anyway; the gain on a real network was not measured |
| Receipts reuse the tree that proof verification built | API threads: 0.008 to 0.009 core before, 0.006 after |
| All | 0.244 to 0.253 core and 130 to 132 MiB before; 0.240 to 0.244 and 114 to 118 after |

That is 3%, less than I had expected. Publishing the status was under 1% of the replica thread, and removing two copies of the proof
in storage would save about 0.003 core, so neither was changed.

With real proofs, one run each, all at 10 to 11 batches a second:

| Transfers a second | Validators | Cores | Resident |
| --- | --- | --- | --- |
| 100 | 8 on one busy machine | 0.19 | 208 MiB |
| 3,000 | 400 on virtual machines, before these changes | 0.37 | 267 MiB |
| 30,000 | 400 on virtual machines | 0.57 | 382 MiB after 20 s |

**The target of 0.4 core is missed.** The cost follows the batches more than the transfers: 100 validators at 30,000/s took 0.66 core at 11
batches a second and 0.89 at 25, or 16 ms a batch, of which verifying the proof is 9 to 14.

## Why the prefault test was flaky

At its first size of 256 MiB, it failed in 60 of 96 runs on 4 busy cores. mimalloc takes blocks from chunks of 32 MiB, each thread starts its search at
another chunk, and none prefers a mapped one. Blocks of 1 MiB left the last chunk nearly unmapped whenever small allocations had shifted them by a block or two.

| Prefault | Failed runs |
| --- | --- |
| Blocks of 32 MiB less 64 KiB, which mimalloc rounds up to two chunks | 96 of 96 |
| Blocks of 31 MiB, which skip the free 24 MiB of the first chunk | 287 of 288 |
| The same after 31 MiB of small blocks | 281 of 288 |
| Small blocks while the large ones are held, allocated under a lock | 15 of 96 |
| Small blocks only until the first chunk is full | 1 of 288 |
| The same, but also in partly used chunks between the large blocks (in use) | 0 of 600 |
