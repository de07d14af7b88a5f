# A cheap change of leader, and a backoff that faulty leaders cannot use

All figures are simulated. Those with 100 or 400 validators have `--steal 100 --library-clients` and 30,000 transfers a second.
A list gives one value per seed. A run is chaotic, so three or four seeds show only large effects.

## Problem

[Judging a leader by what it controls](leader-replacement.md) ended the replacements of honest leaders, and brought regressions. After three leaders that delayed certificates,
a fourth stayed for 300 s at a p50 of 2.7 s. Each that withheld them cost 3.3 s. The search's worst strategy outlasted the load on 4 of 8 seeds.
After a crash of 133 of 400, the longest wait was 3.6 to 6.9 s, against a target of 3 s.

## Where a change of leader spent its time

The guess was the batches that are cut again. The traces showed four other causes.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| The first TC took 0.7 to 1.5 s. A straggler verified one message's certificates per round trip to a worker, and the request for timeouts waited at the end of that queue. Peers also sent it 200 certificates a second that it held | One job takes all waiting certificates, and a status names those that it holds | Longest held after a crash: 3.3, 2.9, 4.3 s | 2.5, 2.1, 2.8 s |
| The new leader proposed an empty block a millisecond before its first cut finished, so the backlog waited for a further round | It cuts first | Longest wait: 4.1, 2.0, 2.7, 2.7 s | With the next row: 3.1, 2.1, 2.7, 2.2 s |
| It proved inherited batches again, whose provers held the proofs | Provers offer them | Two tests of a stopped leader failed | With the previous row, both pass on 48 seeds |
| The simulated client waited at a crashed validator behind its member's backlog. The library does not | The model was corrected. The product gains nothing | Up to 4.9 s of the longest wait | |

## The backoff

A faulty leader can imitate a slow quorum, so it can cause any backoff. The backoff must therefore excuse nothing that the promise forbids.

| Option | Result |
| --- | --- |
| Send late votes to other collectors too, so that a withheld certificate is evidence | Not built. The leader can instead withhold the proposal or a batch from one voter that the quorum needs, so the timers stay. Repeats would also load the stragglers |
| Take the quorum delay from the signers of the last QC | Not built. Abstaining colluders could no longer hide a straggler, but one accomplice in a faulty leader's QC could claim 4 `T` |
| No backoff, and six trials as before | Contradicts gate G2. A hidden voter that pauses for 450 ms and six slow leaders look the same |
| One limit of 1.5 `T`, or of 1.75 `T`, on a batch's age | That hidden voter had 4 honest leaders replaced, on 1 of 4 and 1 of 8 seeds. When it misses a turn, a batch takes four pauses |
| **No backoff of any timeout, a limit of 2.25 `T`, and a trial whenever most batches exceed 1.5 `T`** | At most 2 trials on 16 of 16 seeds. Five leaders that withhold certificates delay no request by over 2.0 s |

Lasting lateness was excused by the largest recent batch, which the leader chooses. It is now excused by the load, and the search's worst strategy loses its term on 8 of 8 seeds.
Four overloaded ledgers of 4 to 100 validators kept their honest leaders.

## A voter that is behind

With 25 batches a second, a starved validator was 40 heights behind when a third crashed. Its response delay was small, so honest leaders were replaced every 1.1 s until it had caught up.
Counting the lag as response delay would let a leader raise its own timeouts fourfold by starving one voter. A separate claim lasts only while the voter gains on a certified height that stands still.
It counts proofs and not finalized heights, because a leader could otherwise prolong it by releasing old certificates one at a time. With 100 validators, the one seed of three that had lost an honest leader now keeps it, and so do all of six.

## The colluders were too weak

The default colluding leader delayed its probes, found its own link lossy, and resigned after about a second. Without that, with 100 validators, it kept its term on some seeds, and
the longest wait was 4.4 to 6.3 s. It delays each request by 550 ms, and a member's window held only 500 ms of requests. So it throttled every busy member within the deadline.

| Window | Longest wait, s | 7,500 small requests a second that clients repeat everywhere, after a stall |
| --- | --- | --- |
| 0.5 s | 3.7, 3.9, 5.9, 4.7 | No honest leader replaced on 8 seeds |
| 1 s | 3.6, 3.2, 3.2, 3.8 | One on 1 of 4 |
| 1 s, and half of that for guests | 3.6, 3.3, 3.2, 3.4 | One on 1 of 6 |
| **The same, growing only by a validator's own forwards** | 3.6, 3.3, 3.2, 3.4, and 5.8 and 3.1 on two more seeds | None on 6 |

The 5.8 s are of heavy members beyond their fair share, whose validators the leader also cuts off. They are too few to replace it.

## The search

Each search tried 120 to 160 strategies on one seed, with 16 validators at a light load. None replaced an honest leader. With one faulty leader the longest wait was 4.3 s.
With three it was 11.1 s: each fills its batches, takes 1.7 s to enter its term and then withholds proofs for 2 s. Without the allowance for size, the entry would cost 1 s.
That was not adopted: on the test bed, stragglers have entered a term 1.6 s late, and gate G2 comes first.

## Smaller repairs

- Under 40% loss on every link, three in five peers still say that their probes are timely, and one was enough for a leader to blame its own link. It now takes four in five. No honest leader is replaced on 24 seeds.
- The fair queue's virtual time now advances by each flow's share, and an empty flow keeps its debt. Under overload, a light member's mean wait for a batch fell from 394 ms to 188 and 280 ms.
  Its p99 only fell from 2.5 to 2.4 s: its batch then takes 1.1 s to prove and 0.4 s to certify. Gate G4 needs smaller batches, which [cost 40% of the throughput](pacing.md#what-failed).

## Result with 400 validators

Six seeds, 20 s after the onset, together with site collectors, the prover's broadcast and smaller batches. Settled counts from 5 s after the faulty leader's term.

| Case | Settled p99, s | Longest wait, s | Honest leaders replaced |
| --- | --- | --- | --- |
| `crash` | 1.61, 1.33, 1.46, 1.54, 1.72, 1.42 | 1.8 to 2.4 | None |
| `colluding`, whose leader no longer resigns | 3.30, 1.82, 1.62, 2.53, 1.65, 1.48 | 4.4 to 6.6 | One trial on seeds 0 and 3 |

Under collusion, the faulty leader's term takes 2 to 4 s, and the successor's first batches 1.4 to 2.5 s more: it has not yet found the honest provers, and uses the full code.
About 70 honest validators find that drain slow, which with the colluders' complaints is just enough for a trial. Excusing half of `A` in `late_batch` did not change
their number on two seeds, so `late_votes` is the likely cause. A next attempt should not count that timer while a new leader drains its predecessor's backlog.

## Not built

- **Batches in a term's first block.** It would save one round, about 0.3 s with a straggler. A faulty predecessor can then force a second TC with a higher QC, and the leader would need a second broadcast for the same heights.
- **Keeping the batches without a QC.** They were 2 to 4 batches, a sixth to a third of the backlog, and would need the same three votes as the empty block and a new batch.
- **An old leader that serves beyond the term certificate.** Its votes would block the successor's round.
