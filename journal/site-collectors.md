# Site collectors

All figures are simulated, with 400 validators at 30,000 transfers/s, unless marked. Latencies are p50 / p99 in ms, from second 11 on.

## Problem

Each ordering vote went to the leader, and each finality vote to two collectors anywhere. So a vote crossed the wide area, and its certificate crossed it again.
The leader handled two frames per validator and round, and with 1,024 validators it could not keep up.

## Result

[Rule F5](../docs/protocol.md#finality). Each pair of columns differs only in that rule. The command is `case steady --linger-ms 50 --library-clients --stages`, with `--requests`.

| Case | Before | After |
| --- | --- | --- |
| Batches every 60 ms, 2,500 requests a second | 357 / 466 | 339 / 438 |
| The same with 7,500 | 420 / 539 | 388 / 505 |
| Batches of class 3 and the prover's broadcast, 2,500 requests a second, two seeds | 303 / 387; 299 / 403 | 292 / 372; 289 / 371 |
| The same with 1,024 validators and 1,000 requests a second, one seed | Not run | 312 / 398, and no leader replaced |

The first two rows ran an early version, on one seed.

The gain is in the last stage: a certificate reaches the member's validator 9 ms sooner on average, and about 15 at p99. The first certificate anywhere comes up to 5 ms later,
because a sum waits for its interval and is verified. Both votes landed together, since they share all code.

A devnet of 32 real validators on 4 cores had two collectors that took all votes, and a leader that received about 100 of 3,000.
With two of its collectors stopped for 6 s, it saved all 700 transfers, and nobody complained of the leader. That machine was too busy for its latencies to mean anything.

After a crash of 133 with `--steal 100`, p99 fell from 1,945 and 1,658 to 1,532 and 1,337. That comparison also includes the verification of queued certificates in one job.

## Decisions

| Question | Chosen | Otherwise |
| --- | --- | --- |
| Where the collectors are named | In a message of the leader, when they change | A batch's header is repeated in each of its shards, and a round without a batch has none |
| How a proposal travels | Collectors relay it | In the batch's header, it could only be sent while no round runs. A round takes 80 ms and batches are 46 ms apart, so one nearly always does |
| Whether a collector verifies a sum before sending it | Yes: one pairing check for each | The sender of an invalid sum could be honest, and each faulty voter could spoil a round for every collector |
| The interval between sums | 8 ms: 288 / 359 | 3 ms: 290 / 367, with twice the sums |
| What combines sums | `VoteCollector`: the largest disjoint sums, and the single votes that they lack | A map from rounds to plans. The chosen way needs none, because a voter votes under one plan |

## What failed

**The leader as the fallback.** At first the leader collected a part itself until its collectors had sent a sum, and again after a failure. With 7,500 requests a second, a leader with 2 vCPUs
never left that state: 806 / 990 instead of 420 / 539. It was late, so it blamed its collectors, so it had more work. Now it only adds up repeated votes.

**Blame for omitted votes.** The leader blamed a part if an overdue certificate needed repeated votes that were in no sum. That was wrong both ways.
A busy leader reads one frame of each peer in turn, so 400 repeats overtake one collector's backlog of sums. Under junk proofs it replaced a part's honest collectors 10 times in 14 s.
A grace period of 250 ms cut that to 3. But then a faulty collector kept its role by sending true sums 300 ms late, which had the honest leader replaced on 3 of 3 seeds.
A collector that delays one vote cannot be told from a slow voter. So lateness alone now causes a draw, which blames nobody.

**Draws whenever certificates are overdue.** With real stragglers they put small machines to work for nothing. Under collusion with steal they gave 1,152 / 2,317 instead of 958 / 1,542, and 2,169 / 4,758 instead of 1,495 / 3,641.
Excusing the collectors by the published response delays, unless a whole quorum repeated its votes, still caused draws on both seeds. Now there is none while only a quorum votes: the absent validators are then the faulty ones.
That gives 1,158 / 1,800 and 1,571 / 3,761. The second seed replaces an honest leader with and without draws. Senders of junk proofs go on voting, so draws remain there, with no clear effect:
1,723 / 3,005 and 906 / 1,398 with them, and 1,312 / 1,805 and 1,032 / 2,406 without. One seed of each pair replaced an honest leader.

**Trusting claimed threads.** With 133 false claims among 154, both collectors of a part are faulty 74% of the time. After a draw, two of three are chosen at random, and all are faulty 10% of the time.

**The last vote.** A collector that completes a quorum with a vote of its own part drops the round before its next sum. Without a spare validator, the others then waited for the leader. It now sends them the certificate.

**The leader's own vote** went only to its collectors, and nothing repeats a proposal to its author. With faulty collectors and no spare validator, the round never ended.

**A part of leftovers.** A few slow machines never see a probe answered within 10 ms, and so have no site. They formed a part whose collector was the slowest machine of all. The leader now collects fewer than a twelfth.

## Not done

- **Signing the next proposal before the QC,** for collectors to hold. It changes no safety rule, and would take the leader out of a round. But the QC follows the proof by only 10 ms on average, and 40 with steal.
  While rounds are slow, a batch that just misses such a proposal would wait for one round more.
- **A cheaper vote.** Of a voter's 39 ms of CPU for each batch, certificates take 2.1 ms, signing 0.6 and their frames 0.4. The proof's check, the shards and the requests take most of the rest.
- **Collectors that delay every sum by under 250 ms** cause no repeat and no draw. Among 64 validators without a spare one, 200 ms raised the median over the whole run from about 300 to about 600.
