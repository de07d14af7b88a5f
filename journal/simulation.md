# Simulating the replica, and what that found

All times here are simulated. The reviews are model-made.

## Choices

- **Stand-ins, not the real cryptography.** A vote is key × message modulo 2^128, so votes aggregate, and a wrong signer set fails. A
  proof is a digest of its statement that only the honest prover computes. Each charges the real CPU time to a meter. A 30 s run of 4
  validators takes about 50 ms. At 400 validators and peak load a simulated second takes 20 s, mostly BLAKE3 and Reed-Solomon, so
  the large sweeps keep the batch rate and proving time and shrink the payloads.
- **Check durability when a message leaves**, not by waiting for a crash to expose it. This found bug 1 in the first 100 seeds.
- **Measure memory by dropping the replica** under a counting allocator. A size reported by the replica would omit the buffer that leaks.
- **Bound the stall per validator**, not for the cluster. Bug 3 is invisible in the cluster's height.

## Bugs in the protocol

| | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1 | 19 to 76 of 100 seeds, by profile: a finality vote without the batch on disk | Blocks were stored only by the ordering vote | Store every committed block |
| 2 | 4 of 4,000 seeds: stalls over 5 s after pauses and restarts | In the seed that I traced to the end, one pause became the median proving time, and the 7 s deadline also delayed the pull of missed proofs | A sample counts at most as its deadline; a late block's proof is pulled at once, for 4 heights, from up to 3 peers |
| 3 | 1 of 1,500 seeds: a resumed validator stood still | State sync was requested every 10 s, and the attempt found no link | Every 2 s |
| 4 | A stall of 4.85 s in one seed; over 5 s in a directed test | History came from random peers. With a third silent, 12 heights took 0.8 s, and the chain grows 8 in that time | A valid answer earns the next request. The test's stall is 3.0 s |
| 5 | 1 of 14,000 seeds, caused by fix 4 | Every retry went to the one peer that had answered, which had pruned the height, so too few peers refused to start a state sync | Only first attempts use earned sources, and a new refusal is retried at once |
| 6 | Found by reading | A block that was abandoned and then certified lost its proof, and its prover was not heard again | Queue the proof again |

Those that need an adversary are in [adversary-defences.md](adversary-defences.md). No run forked, lost a saved height or executed a request twice.

## Bugs in the harness

- A validator equivocated after a rollback that no running peer had witnessed, which counts as a Byzantine fault. Its disk was then
  wiped, the checker forgot the rollback, and it reported the valid evidence as false blame. The checker now excuses only a validator that
  it has itself seen propose twice. Before, it excused any validator with an undetected rollback, so this is stricter.
- Clients returned to any validator that gave a receipt, including a banned one that cannot forward. That produced a false p99 of 2.5 s.
  They now stay where they failed over to, as the client library does.
- The censor let its own clients' requests through, and failover found it. The test passed its latency bound without a leader change.
- stateright 0.31's simulation panics when it rebuilds a path through a model that refuses actions. I first read that panic as a detected
  mutant. The random search is now a loop of our own.

## Can the checks fail?

Six one-line mutants of the production code:

| Mutant | At first | Now |
| --- | --- | --- |
| A quorum of half | caught | |
| Votes sent before the fsync | caught | |
| Commit on one certificate | caught | |
| A vote ignores the highest round in a timeout certificate | missed by the seeded runs | caught by the model's random search |
| Commit without consecutive rounds | **missed by the seeded runs and the model**, which had its own copy of the rule | The rule moved into `safety`; caught |
| No duplicate check before the vote | missed by the random adversaries | caught by running every kind as the leader of four |

Twins with timed partitions did not reach the four-round schedules that break the two subtle rules. The model's random search does.

A weak rejoin is hard to expose in the simulator, because a peer nearly always shows the validator its own vote. Two scenarios with a
wiped leader or an equivocating one found nothing in 40 seeds. It takes a twin and a partition that keeps every witness away.

The model first kept the identity of each validator's highest block and both orders of sibling blocks, and did not finish three rounds in
four minutes. Keeping only the round, and proposing the second sibling only after the first, leaves 6.06 million states and 3 core-minutes.

## Fuzzing beyond replica messages, and false snapshots

The other decoders had only hand-written cases or single bit flips, and none measured its heap. They now share the mutations of the `mutate`
adversary. One bug came out: a frame of an archive could claim any length under a valid checksum, and the reader allocated that before it
read (3.4 GB in the failing case). Mutating a whole archive did not find it, because the checksum stops nearly every mutant; the test that
computes the checksums again did. A read above 1 MiB is now compared with the file's length first.

`false-heights` used to flip one bit in every large state-sync frame. That spoils the liar's offer, so nobody would ask for its snapshot. It
now sends a valid offer half of the time, claims the newest possible snapshot, and serves one with a moved balance. On loopback, with 2
liars of 7 and 150,000 accounts, a wiped validator synced five times in 120 to 335 ms, refused 5 false snapshots and 5 false bundles, and had
the right balances each time. With 1 liar of 4 it synced too, but stayed in recovery and served no reads: it had banned the liar, which left
two peers to report.

## A seed that seemed to hang

Short `byzantine` seeds 103824 to 103831 at 400 validators twice ran for minutes without output. Run one by one at commit 2be88dc, all 56 seeds up to 103879 passed, with a median of 13 s on a busy machine. Seed 103825 took 105 s.
It sends proofs as shards and reaches height 158, which makes 2.8 million shard messages; a third of its profile was Reed-Solomon decoding. The runner prints nothing until a seed fails or all have ended. I changed no code.
