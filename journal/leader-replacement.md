# Judging a leader by what it controls

## Problem

On 400 real validators with 133 faulty, p99 was 4 to 9 s, and each of three runs removed 4 to 8 honest leaders. With `f` absent, a quorum needs the slowest
machine. The old L3 and L4 charged that wait to the leader, and each change of leader made the next one late. Ten real processes showed it too: with three
killed and one throttled, seven terms of healthy leaders ended in 25 s.

Figures below are simulated with `--steal 100` at 30,000 transfers a second, unless they say otherwise. They are the p99 from 5 s after the onset, for seeds 0, 1 and 2.

## Options for slow votes

| Option | Result |
| --- | --- |
| One generous timeout for all certificates | Not built. A faulty leader would always stall there, so each would cost 3 s instead of the promised 1.1 s |
| 2 `T` more while few links are spare | Measured earlier: it ends the replacements after a crash. But faulty validators claim it by disconnecting, even among equal machines |
| A quorum of complaints for slow votes | Not built. The last voter never waits, so crashes would replace nobody. But any straggler then protects a slow faulty leader |
| The quorum's round trip, from probes | Not built. With 400 validators, each peer is sampled once in 40 s, and a probe sees no fsync |
| **The quorum's published response delay** | Chosen. Faulty validators can raise it only to the slowest honest validator's, which is what an honest leader would need without them |
| **Trials with exponential backoff** | Chosen too, because colluders that stay connected and claim to be prompt hide that delay |

A term that finalized nothing is no trial. Otherwise stalling leaders in a row would double each other's timeouts.

## Each change

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Timers by step, the quorum delay and trials, together | `crash`, 400 validators, 24 s | 4.0, 3.5, 5.5 s; 4, 4, 5 honest leaders replaced | 1.9, 1.6, 2.1 s; 0, 0, 1 |
| The same | `junk-proofs` | 4.4, 4.9, 6.3 s; 4, 3, 3 | 7.4, 14.8, 3.3 s; 1, 2, 2 |
| The same | `colluding` | 7.5, 5.3, 3.3 s; 2, 3, 3 | 9.5, 6.8, 4.2 s; 3, 1, 2 |
| Trials without the quorum delay | One of ten voters pauses for 450 ms, three crashed, no steal | | 1 or 2 trials in 25 s; none with the quorum delay |
| Evidence is passed on | Time until a `junk-proofs` leader goes, 100 validators | 4.1, 6.0, 6.4 s | 0.2 s on each seed |
| The link test | `lossy-leader`, 100 validators: the slowest transfer | 3.8, 4.4, 3.9 s | 2.2, 2.0, 1.8 s |
| Repeated history requests go to two random peers | A voter that colluders had left behind, 16 validators | Its vote took 1.1 s, and the honest leader was replaced | That seed keeps its leader |

The timers alone made `junk-proofs` worse, because the faulty leader stayed longer. Its junk was unsolicited, so nobody verified it, and each follower only paused its link.
A follower now verifies what the leader sends, and one failure is evidence for all.

One timeout certificate instead of two was not measured alone. A leader now cuts its first batch after its first QC, which is as late as the second TC was, and
that batch no longer waits for an empty round. Cutting earlier is wrong: a second TC may report a higher QC, and the leader would need a second batch for one height.

## The search, and what still fails

With 16 validators at a light load, 100 strategies on two seeds replaced no honest leader. The longest p99 was 5.5 s: the leader fills its batches, and has its followers pull every proof.
On 8 seeds its slowest transfer took 4.4 to 6.1 s, against 3.6 to 5.9 s under the old rules, and it now outlasted 14 s of load on 4 seeds instead of none. A smaller allowance (`cost_per_allowance_ms=8`)
gave 3.0 to 5.2 s. It was not adopted, because the allowance also set that leader's own window, so the gain may be the adversary's choice. It needs runs of honest leaders under overload first.

With all changes, `junk-proofs` at 400 validators had a p99 of 2.6 and 5.7 s on seeds 0 and 1, over 12 s of load. The faulty leader went after 0.3 s, and its honest successor got a trial 12 s later.
`colluding` had 4.4 s on seed 1, with a trial after 10 s. In those runs the backlog drains slowly under an honest leader, which no rule of replacement can repair.

## Not built: keeping the batches without a QC

Such a batch names an earlier round, so it needs three votes in series instead of two. With a straggler, a vote takes longer than a new proof. The successor would also have to broadcast
it again, because a faulty leader may have shown it to the successor alone. This is reasoning, not a measurement. Batches with a QC, and their proofs, are kept as before.

## Wrong guesses

- The link test first ran whenever a batch was late. Its probes raised the p99 of a loaded leader on circuit 1 from 0.95 to 1.3 s. It now needs the ordinary probes to be late too.
- An overloaded leader reads replies late, and resigned. Exempting leaders with a large batch also exempted 3 of 12 lossy ones, whose requests arrive in bursts. The exemption now follows the load.
- Under collusion at 400, an honest successor resigned 1.3 s into its term, while its first large batches filled its link. The test now starts 2.5 s into a term.
- An overloaded honest leader once exceeded a `proof` timer of 2 `T`, so it became 3 `T`. Two leaders that stall with full batches then cost 6.3 s instead of 4.7. Without the link test's probes that leader kept its term at 2 `T` on 4 seeds, so it is 2 `T` again.
- Requiring under 12% of timely replies missed 2 of 24 lossy leaders, and 25% none. The limit is 20%.
- The timeout of a stale proposal shared the limit of silence, which grows with large batches. After an outage, it took 0.5 s longer.
- A simulated pause closed its links 2 s later if the machine was in another pause by then. So a throttled voter first looked like a halt.
