# From one machine to 400 validators

Machines: 8-vCPU Zen 5 virtual machines in 4 sites, round trips of 20 to 60 ms, traffic through user-space tunnels that cost
about an eighth of a host. Load: 30,000 transfers/s, 2 million accounts, Zipf 0.99, from one client machine per site. Each row is
one run of 12 to 60 s, so differences under about 20% mean little, and most changes were not timed alone. I say so where that is the case.

## Roofline of the latency

| Stage | Floor | Measured (mean) | Why the gap |
| --- | --- | --- | --- |
| Forward, wait for a batch, batch broadcast | 20 + 50 + 40 = 110 ms | 207 ms | A round takes 133 ms, not 100, and a class cut defers some requests |
| Execute and prove | 4,000 x 76 core-µs / 8 = 38 ms | 367 ms | 2^16 rows half full, 2 core-seconds; 8 vCPUs give about 5.4 cores |
| Proof broadcast, verify, wait for earlier heights | 40 + 4 = 44 ms | 62 ms | |
| Finality round | 40 ms | 97 ms | fsync, and the 267th-fastest of 400 on shared hosts |
| Total at the validator | 232 ms | 735 ms | |

## Steps

| Setup | p50 | p99 | What I learned |
| --- | --- | --- | --- |
| 100 validators, 5 per host, first attempt | 2.9 s | 5.2 s | Proofs took 1.6 s for 2.6 core-seconds; 1.8 proofs per batch |
| Allocator never purges, deadline 2.5 s | 1.5 s | 2.8 s | A prover's first proofs took 2 to 4 s, warm ones 0.4 to 0.7 s |
| 400 validators, 8 per host, provers on duty kept warm | 3.2 s | 5.8 s | Hosts 70% busy before proving; 2.0 proofs per batch, 2.0 s each |
| 4 per host; redundancy ends with the late proof; proving starts before the signature check | 1.16 s | 1.83 s | 1.00 proofs per batch, 645 ms each on 3.2 effective cores |
| The 16 provers on hosts of their own, interval 100 ms | 0.74 s | 1.18 s | 60 s, replay agrees. My own metrics scrape inside the run made a spike |
| Faster Poseidon2, parallel signature check, shards before the header, 24 own hosts | 0.75 s | 0.96 s | Warm cluster. The first run after start has p99 1.4 to 1.8 s |

**Cold memory was the first bottleneck, and I had not predicted it.** These virtual machines hand freed pages back to their host, so
touching 500 MB costs 1 to 2 s. A cold prover missed its deadline, the leader replaced it with another cold prover, and the miss also
switched on a second primary per batch, which doubled the load. Three changes broke that loop: validators in or next in line for the
pool prefault their memory and keep it; mimalloc's purge delay is raised while they do; and redundancy lasts only while a prover that
missed is still silent.

**Eight validators per host does not work at this rate.** Each takes 0.4 to 0.55 core without proving, and provers run at a lower priority, so a
prover got about 2 cores. The reference deployment allows 8 cores per validator, so I gave the provers that and packed the rest.

**A wrong guess:** I expected parallel signature checks and sending shards first to take 20 ms off a round. Rounds went from 8.7 to 7.5
a second instead. The same step moved 8 more validators to hosts of their own and so packed the rest tighter, and the check's wall time did not
fall (17.5 to 18.9 ms). On hosts this busy there was no idle core to use. I kept both changes for machines that have one; their gain is unmeasured.

**A mistake that found a bug:** I restarted a cluster with the same seed while some old processes were still up. Most validators correctly
concluded that they had lost their disks. Each recovering leader resigned, everyone complained at once, and terms advanced 5,000 times in
150 s. Immediate complaints are now paced after many failed terms.

## Client linger against signature cost

One 25 s run each, three of the four sites (the fourth site's receipts were lost), warm cluster:

| Linger | p50 | p99 |
| --- | --- | --- |
| 20 ms | 736 ms | 984 ms |
| 50 ms (default), three runs | 726 to 783 ms | 1,072 to 1,745 ms |
| 100 ms | 702 ms | 950 ms |

No difference beyond noise: what a longer linger adds, shorter signature checks give back. The default stays.

## Faults

| Fault, from mid-run | Longest stall | p99 from 10 s after the onset |
| --- | --- | --- |
| 133 killed, the leader among them | 1.6 s | 1.5 to 2.9 s by second. Four honest leaders were replaced for being slow, because every round needs all 267 survivors |
| 133 mixed adversaries (onset at the start of the load) | 2.5 s | 0.9 to 4.0 s by second |
| 130 junk provers | 1.7 s | 1.9 s. Only the 5 that were named as provers were ever verified and banned; the rest were dropped as ineligible |
| One site of 100 paused | 0.8 s | 1.06 s. Its clients needed up to 8.7 s to fail over |

## What limits it now

1. **One batch per round.** A round is two broadcast hops, a signature check, an fsync and a vote: 115 to 165 ms. That fixes the batch at about
   4,000 transfers at 30,000/s, just over the 3,300 that fit in 2^15 rows, so most proofs are half padding. It also caps throughput at 16,384
   operations x 6.3 rounds/s, about 100,000/s, where the busiest members queue (p99 up to 7 s, median 1.25 s). Broadcasting the next batch before
   the previous round is certified would free both. That is the change to build next.
2. **Proving on 8 vCPUs** reaches about 5.4 effective cores. Splitting one batch over several provers needs the recursion on the finality path, so I did not try it.
3. **Per-validator cost** is spread evenly: signatures, proof verification, shards and the read store each take 0.07 to 0.14 core.

## After pipelining

The first limit above is what [pipelining.md](pipelining.md) removed. Same kind of machines; one run per row; the last column is what I did next.

| Build and case | p50 | p99 | Finding |
| --- | --- | --- | --- |
| 95c98b8, interval 90 ms, 20 provers' machines, first load | 0.62 s | 1.51 s | Proofs fall to 170 to 190 ms |
| The same, warm | 0.61 s | 0.92 s | Voters take 0.61 core, up from 0.54: more batches |
| The same, linger 100 ms instead of 50 | 0.57 s | 0.91 s | 0.55 core. The check of a batch fell from 13.5 to 9.2 ms, and the commit from 279 to 184 ms. It became the default |
| The same, 100,000/s | 1.16 s | 2.26 s | One stall of 1 s. On 1bbe1a9 with a pool of 16 instead of 12: 1.33 s |
| 95c98b8, 130 junk provers, now at link speed | 2.1 s | 10.4 s | See [adversary-defences.md](adversary-defences.md#on-separate-machines) |
| 1bbe1a9, 133 crashed; then a second run | 1.19, 1.36 s | 2.4, 3.7 s | 14 leader changes in 55 s, most for "orders requests slowly" |
| 67a8a20, the same | 0.64, 0.58 s | 0.86 s from 10 s after the onset; 0.83 s | 2 leader changes, just after the onset |

With exactly a quorum alive, each round waits for the slowest of 267, and a request stays with its follower until that follower *votes* for its block.
Three outstanding rounds of 170 ms passed the 400 ms at which the leader counts as slow. A new leader was no faster, and each change cost a spike.
67a8a20 doubles those limits as the missing validators approach `f`, and stays one block ahead. I changed both at once and ran the case once, and part of the gain
may be luck: the leader that remained was in a central site.

**The first load after a start** still misses 1 s. I believe that every validator is then touching 200 MB for the first time, which these virtual machines make
slow, and that provers are cold too. I did not isolate it. With 100 validators on 26 machines, the first 10 s of load after a start, run alternately, had these p99s:

| Build | p99, ms |
| --- | --- |
| 2be88dc | 839, 855, 872 |
| With the provers' [full prefault](single-machine-measurements.md#stalls-on-a-machine-with-slow-page-faults) (69b54a1) | 883, 789, 749 |
| That, and 128 MiB prefaulted on every voter | 919, 917, 781 |

So the guess about voters was wrong at that size, and they do not prefault.

**A trap in my own harness.** Several runs showed stalls of 6 to 23 s from their first second. The load generator had started late, which counts as latency, and its log said so.
I discarded those runs, and three that my time limit cut off without a result, and repeated the cases, except 4 validators with 20 million accounts across sites.

What limits it now: the round of about 88 ms, of which only about 50 ms is the network. A voter's CPU is spread over wake-ups for 128 shards per batch (about 13%), signatures, and proof checks.
Next I would let one round certify several batches, which frees the batch size from the round.

## The release build

45df76f ran on three ledgers, in the same layout. The faults cost more than they had at 67a8a20:

| Case | 67a8a20 | 45df76f |
| --- | --- | --- |
| 30,000/s, warm | 0.82 s | 0.87 s |
| First load after a start | 1.02 s | 2.49, 0.93, 1.35 s |
| 133 crashed, from 10 s after the onset | 0.86 s, then 0.83 s | 1.89 s, at 6.4 batches/s |
| 130 junk provers, late | No second over 1.42 s, then 1.52 and 0.97 s | 1.97 s, at 4.1 batches/s; up to 3.4 s before |
| 133 mixed, late | 1.0 to 1.1 s | 1.19 s |
| 100,000/s | 1.33 s (1bbe1a9) | 1.58 s |

Each cell is one ledger on other machines with another leader, and I did not alternate the builds, so I cannot rule out a regression.
What the records show: the leader after the crash was in the most distant site, where before it had been in a central one. In the junk run the 3.4 s came 10 s into the load,
in a stall of 1.4 s, and the leader changed twice in that run. I first blamed adversaries that had started late, but the late processes were honest ones. The cause is not known.

That run also ended with the aggregate 31 s behind, probably because its coordinator was one of the banned. From 18 s on, the leader lengthens its batch interval by up to 300 ms, which helps
when aggregation lacks CPU and only adds latency when it lacks a coordinator. Telling the two apart is the next thing to try. The crash run's p99 also rose from 1.1 to 2.0 s
in its last 10 s, but I did not sample the lag there.

The provers' full prefault did not fix the first load at this size. The slowest of the three was the first on new machines, and its leader was replaced for omitting an overdue request.
