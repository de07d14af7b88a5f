# What a voter and a leader could still save

## Problem

On 400 real validators at commit f703c747, the members of validators on starved hosts made most of [the slowest 1%](time-budget.md). The question was which work or hand-over those validators can do without.

## Where a voter's 27 ms per batch go

Thread times are the medians of that run. The parts are shares of `perf` samples on five hosts without a prover.

| Part | ms per batch | Why it stays |
| --- | --- | --- |
| Ed25519, for the batch's requests | About 4, half of it to decompress each `R` | Keys are decompressed only once. `curve25519-dalek` 5.1 builds a point only from its encoding, so a vectorized square root needs our own curve arithmetic |
| BLS: two certificates and two votes | About 3.5 | A certificate is [within 28% of its two pairings](vote-cost.md). The two arrive at different times, and both are on the critical path |
| The proof | About 3 | Every voter verifies it |
| The rest of the replica thread | About 5 | Flat: request ids take 1, copies and allocation 1, and no other part over 0.3 |
| Peer links | 3 | About 36 frames each way. Copies are a fifth |
| The read store, the index and the member's log | 3 | Already at a lower priority |
| Storage lanes, and the API | 1.8 and 1.1 | |

The leader added 7 ms for forwarded requests' signatures, and about 3 on its replica thread. In a set of 32 or more it already neither proves, collects nor merges.

**Removed:** every tick sorted all validators' claimed threads. `count_threads` alone had 0.8% of a voter's replica samples and 1.7% of those on the leader's host, and 2.3% of a simulation of 400 validators.
The sum is now kept until a claim changes. The gain in latency is too small to measure.

## What a starved validator's members wait for

For each height and validator of that run, the ms from the first certificate anywhere. The last column starts once the validator has both the certificate and the verified proof.

| vCPUs that its host lost, of 4 | Validators | Median heights: has the certificate | Has finalized | Of that, storage: median; slowest tenth |
| --- | --- | --- | --- | --- |
| Under 0.3 | 268 | 11 | 17 | 7; 16 |
| 0.3 to 1 | 76 | 14 | 27 | 13; 54 |
| 1 to 1.5 | 10 | 27 | 58 | 30; 103 |
| Over 1.5 | 14 | 67 | 168 | 90; 192 |

So the largest step is the history lane, not a hand-over. A height waits for the running group's two fsyncs, and then for its own two. On a starved host each needs several kernel threads to get a core.

| Option | Verdict |
| --- | --- |
| Send the receipt before those fsyncs | Rejected: a receipt promises that its records are durable |
| Sync the proof and the batch at once | A probe with 170 and 65 kB took a median of 1.5 ms with two threads, 2.2 in series, and 2.3 with `sync_file_range`, on a busy machine. Not built: [a height could survive a power loss without its proof](storage.md), so a start would have to drop such a tail |
| Store the proof once it is verified | Not built. Its batch may still be reverted, and an entry of the proof log never changes. It would also compete with the finality vote's fsync |
| A trailing validator defers its batch checks | Built and rejected, see below |

## Rejected: deferred batch checks

The most starved validators got a batch only after its QC had formed, yet spent 21 ms of wall time on its check. In the variant, a trailing validator waited up to 100 ms before a check,
if the highest QC lacked its vote and the prompt peers exceeded a quorum by `f`/2. A batch that got its QC meanwhile was never checked.

Simulated with 50 validators, `--steal 125` and 2,700 requests a second, on 12 seeds. For the members whose validators lose half of their time or more, the median of the seeds' p50 went from 296 to 302 ms, and of their p90 from 344 to 353.
One seed's p99 rose from 1.7 to 4.1 s, for a cause that was not traced. The simulated disks of starved hosts are faster than the real ones, and the variant did not run on real hosts.
