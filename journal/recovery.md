# Closing the gaps in recovery

The reviews are model-made. Times were taken on 32 shared cores at load averages of 60 to 330.

## Seeds at 400 validators

Only 2 random-fault seeds had run at 400. A `byzantine` seed was stopped after 25 core-seconds; in its profile, 28% was Reed-Solomon's
`eval_poly`, which costs the same for every payload size, and 9% was BLAKE3. A sharded proof is 64 frames for each validator, against about
5 for the rest of a batch.

| Change | Effect |
| --- | --- |
| A quarter of the time, denser faults, and shards in one seed of eight | 6 to 23 core-seconds a seed, over three seeds each of three profiles |
| `get_oldest_urgent` looks up only reports older than the best so far | Its look-ups were 25% of a `twins` seed. Every tick of a real validator made them too |
| A larger glibc thread cache and huge pages | 7.0 to 5.0 s on one seed, one run each |
| Boxing large events | Not measured alone |

The means over 18 seeds were then 9 to 13 core-seconds. The rest of the profile is flat, with no function over 7%. Opening 160,000 links
takes 2 s of each seed. Sharing certificate checks between replicas was not built: they did not show in the profile.

## What the seeds found

**Client retries hid lost requests.** Simulated clients failed over after 1 s, so a validator could drop an accepted request unnoticed.
With clients that wait, 14 of 6,000 `clocks` and `combined` seeds at 4 and 7 validators stalled. The pool evicted by the Unix clock, so one step
forward emptied it. Evicting local requests only by the finalized timestamp was rejected on paper: on an idle chain, expired requests would
depose one leader after another. An entry now also has an expiry on the monotonic clock, and both must pass. My first directed test passed without
the fix, probably because no client used the one validator that it skewed; it now skews all.

This mode is also the test for the one unexplained `Pending` in [http-api.md](http-api.md), if its cause was in the replica. It found no
other lost request. That test has no clock step, so its cause is still not known. It passed 509 further runs, three at a time on two cores.

**A rollback got a leader banned, and the ban blocked its recovery** (1 of 1,500 `combined` seeds at 4). A leader was restored from a backup
300 ms old. No certificate held a newer vote of its own, so it proposed again in a round that it had used. Proposing ahead widens that
window. A peer banned it for 10 minutes; it was then wiped, and needed that peer's report. Answering a banned validator's query would
undo the muting of its socket. Instead every start skips the rounds in which the validator may have proposed. A leader that keeps its
term through a restart needs up to four timeout rounds instead of one. The first leader of a new ledger is exempt.

**A leader could hold one validator's clients to a request a second** (1 of 3,000 `byzantine` seeds at 4, with clients that wait). It dropped the
validator's forwards and ordered each request that was reported as overdue, so only the victim complained. Counting repeated reports against the
leader would let a faulty reporter depose honest ones. Reports of many requests would multiply the signature checks that faulty reporters can cause.
Instead, after two timeouts the victim reports a different request to each peer, which needs no new message or budget. The directed test offers `2n`
requests a second. The rate stays bounded by the number of peers, so in a small committee a busier member still relies on its client's failover.

## Rejoining with two or three validators

The model check now covers that rule: 10,680 states for two validators and 150,997 for three, with no fork. "Never votes twice in a round" is
too strong there. The wiped validator may have formed a certificate and voted for its own next block, which no peer has seen. The model permits a second
vote only in a round that no peer had reached, and requires that no two blocks of a round are certified. The same rule fails with four validators.

## Storage

A damaged batch in the active segment stayed listed as stored, so backfill ignored it. Sealing the segment from the reading thread was
rejected: a failed seal there would let the next append replace the file. The reader now only records the damage, and the next append seals.
Reading that code showed a worse fault. A start truncated the active segment at its first bad frame, with up to 64 MiB of good batches
behind it. It now continues at the next frame whose salted header checksum is valid.

An `EIO` on a read still stops the validator instead of counting as damage. A transient error of shared storage would otherwise void
many safety records at once.

## The only holder has pruned

One simulated seed of 16,000 deadlocked. The collector alone had finalized 23 heights when everyone lost power, and kept only 16 proofs. Two of the seven were recovering, so the
other four could not certify those heights again. They would have synced from the collector, but that took `f + 1` refusals, and a peer that lacks a height does not refuse it.
Now one refusal is enough after two leader timeouts without progress. A faulty peer can thereby start a verified sync on a validator that is already stuck, and nothing more.
The default `proof_margin` of 256 exceeds the 64 unfinalized heights, so pruning alone causes this only with a smaller margin.
Asking the refusing peer for its certificates was the alternative, but after a restart it holds only the last one in memory.

## Real processes

A file size limit, set on the running validator, stands in for a full disk. It needs no privileges, and it tears the write that crosses
it. Failed fsyncs and clock steps come from preloading libfiu and libfaketime. `strace` could inject the first, but containers may forbid `ptrace`.

A devnet's validators stop when a pipe from the devnet closes. `PR_SET_PDEATHSIG` was not used: it follows the thread that forked, and exists only on Linux.

Reads now wait for the height that storage has finalized, which reverses a choice in [promise-check.md](promise-check.md). Storage's height
moves before any receipt leaves, so it covers every case. The wait is for a batch that the read store is about to apply, during which reads were already blocked.

`fault-test inject` on one machine found no violation in these runs, one of each:

| Validators | Load | Fault | Result |
| --- | --- | --- | --- |
| 4 | 30,000/s, 2 million accounts | Wipe | State sync of 128 heights in 0.9 s; ready 1.4 s after its first log line of recovery |
| 4 | The same | Pause of 35 s, `proof_margin` 2 | State sync from height 6 to 128 in 0.8 s, without a restart |
| 4 | 5,000/s | No quorum for 35 s | First new receipt 0.8 s after the restart; no later gap of 2 s |
| 7 | 5,000/s | All ten kinds | First new receipt 0.2 to 0.7 s after each of four outages |
