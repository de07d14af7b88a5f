# Certificates with gaps, and batches that do not arrive

## Problem

With 133 of 400 real validators colluding, the slowest transfer took 11.5 s, and an honest leader lost its term by the `finality` timer. The median validator finalized a height
670 ms after it "had the certificate". The first guesses were late proofs, and the [shorter timers](allowances.md). Both were wrong. The stage `certified` follows the highest certificate, whatever lower ones are missing.

The traces of single heights showed two causes.

**Gaps.** Under the honest leader, the median honest validator had verified a typical proof 0.2 s after its cut, and knew a certificate at or above that height after 0.4 s. It finalized the height after up to 4.5 s, and the median colluder after 0.3 to 0.6 s.
The colluders filled one site, so that site's collectors were theirs. They added their private votes to the honest sums, and passed on no certificate. Their statuses still showed the highest one, so most
certificates spread by gossip. A height that was never the highest needed every honest vote. The leader took a certificate for all lower heights, saw prompt votes and an empty window, and cut 16 batches a second.
Four validators on hosts with over 2 vCPUs of steal fell up to 4 s behind, and each gap waited for them.

**Missing batches.** Each faulty leader stayed for 4 s after the last progress. It sent nothing to a quarter of the honest validators, and its accomplices relayed nothing, so its batches reached few voters.
The followers waited under `certificate`, which allows for the slowest validator's pauses. That was about 3 s on these hosts.

## Changes

| Change | Evidence |
| --- | --- |
| The leader's window, pace and delegations count only certificates without a gap below them | A simulated voter with 78% steal, and colluders that show every second certificate: the honest leader was replaced on 4 of 4 seeds, and now on 1 of 12. The second figure includes the third and fourth change |
| `finality` allows for the largest batch that a batch has waited for, up to 2 `T`. A proof gets half of its batch's allowance instead of a third | Unit tests only. A leader that finalizes a batch every 0.4 s got a complaint after 3.2 s. It costs P8, see below |
| The timer `proof` also runs while a proposal's next batch is missing | In the real run, the second faulty leader stayed for 1.6 s instead of 4.7, and most complaints came from this timer. It may have been timing proofs too |
| A certificate that forms after its collector's term goes to all | Not measured alone. One such certificate took 0.6 s by gossip |

| All four, with two faulty leaders | Before | After |
| --- | --- | --- |
| 400 real validators, one run each on different hosts: slowest transfer | 11.5 s | 6.3 s |
| Their p99 from 5 s after the onset, and after the last faulty leader | 7.2 s, 3.3 s | 3.4 s, 2.2 s |
| Their honest leaders replaced | 1 | 0 |
| 100 simulated validators with steal, 12 seeds: median and worst of the longest wait | 4.3 s, 14.4 s | 3.3 s, 4.8 s |
| Those seeds with an honest leader replaced | 2 | 0 |

The second real run also had a change of pipelining that [was rejected](slow-voters.md), so it does not isolate these four.

The simulator had spread its faulty validators over all sites, where the leader soon replaces them as collectors. `--faulty-site` now places them as the test bed does.

## What failed

| Attempt | Result, simulated |
| --- | --- |
| Repeat the vote of the k-th lowest uncertified height only every k × 250 ms. A starved new leader had spent 1.1 core-seconds on 20,000 repeated votes | That leader lost its term by a trial instead, 4 s later. The test with gaps replaced its leader on 5 of 12 seeds instead of 1, and a small leader missed G3 on 7 of 8 instead of 4. The cause was not traced |
| Stretch the batch interval fourfold for late finality votes, as for late QCs | The test with gaps had the same p99 of about 2.3 s, and replaced its leader on 4 of 12 seeds |

## What remains

- **P8.** The search's worst strategies, on 4 seeds with 16 validators, held a request for up to 3.6 s with one faulty leader and 9.1 s with three under the earlier timers, and now for 5.0 and 9.8 s.
  They fill their batches and delay each step. A leader can take `T` for its TC and `T` for its first QC before it owes anything else, and an honest one beside a slow voter needs both.
- **The timeout for a missing batch** ends one strategy. A leader that delivers its batches and withholds the certificates still gets the quorum delay.
- **A needed voter that is far behind** still costs an honest leader its term if the colluders stay connected. Its claim to be catching up cannot excuse the leader, because one colluder could make the same claim for a faulty one.
  The two cases differ in one fact: under the faulty leader, every honest validator has voted. So a complaint about a missing certificate could carry the complainer's vote, and count only in a whole quorum.
  Enough complaints would then be the certificate, and the quorum delay could go. That was not built.
- **A leader with gaps stops and starts.** In the second real run it filled its window in 1.3 s, and then waited about as long for the slowest voter, until that had caught up after 9 s.
  A certificate of a descendant proves a height too, but receipts and the stored history need one for each height.
