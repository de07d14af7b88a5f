# The leader's clock, and a flood that follows the leader

## Problem

[After the last repairs](faulty-leaders.md), three colluding leaders in a row cost 8.6 s on 400 real validators, and four flooding ones 14 s.
In the simulator, a `starve` leader stayed for up to 10 s, and a `slow-leader` for good. Figures below are simulated unless they say otherwise.

## Ordering is timed apart from finality

These changes were measured only together.

| Cause | Change |
| --- | --- |
| A leader could raise its own deadline for a reported request, by filling its batches and by keeping a backlog. Every stall made all validators report | A request is timed only until it is ordered, on a clock that stops in a stall. The grace period R6 is gone |
| Only L4 could remove a leader that served reported requests alone | A validator whose requests keep being passed over complains itself. That removes a starving leader in 1.3 s |
| Fewer and larger batches raised the limit of L4 | L4 measures the wait for votes against the load `N` |
| A saturated ledger with under twice the sum of the fair shares then replaced honest leaders: heavy members' backlogs had no excuse | A leader is busy from that sum on, over a shorter period |
| A new leader's large batches arrive after its first round, when its stall limit was already fixed. A real one of 400 needs up to 1.5 s for its first certificate | They raise the limit during the term's first `T` |
| A client could keep calling a validator whose messages reached nobody, beyond the key window | A validator refuses requests once no peer answers, or its report has had no effect |

L4's period then fell from 6 `T` to 4 `T`, and a wait for a proof after a slow round no longer counts as slow voting. This is less tolerance:
an honest leader that is late for over 4 s now gets complaints. The unit test of tolerated lateness, at 4 s in 10, is at that limit. In the flood runs below,
honest leaders drew no complaint of L4. Only real bursts and junk provers can confirm the value. If they replace an honest leader for `slow_finality`, go back to 6.

## The flood

The first run of `flood` with 400 validators and three faulty leaders replaced the honest fourth one, which has 2 vCPUs. Flooders aim at the current leader, and each
has a full budget at every new one. The successor admitted about 2,700 rounds of junk, 20 from each flooder, before it had read the 40 frames that
overdraw a budget. Its links were then 1.4 s behind, with a backlog to drain. The flooding leaders themselves stayed for 3.7, 2.0 and 2.0 s. Each had
resigned, but only to the few peers that its junk had reached.

Resignations are now passed on, which ends such a term in 0.2 to 0.5 s. That does not lower the worst case: a leader that signs no resignation and
only stalls keeps its 2 `T`. Each row below includes that change, and is one run for each seed.

| Burst, frames | Other change | Honest leader replaced | Longest wait, s | Backlog gone after, s |
| --- | --- | --- | --- | --- |
| 40 | | Yes | | |
| 40 | The first pause lasts 3.2 s | Yes | | |
| 40 | At most 3 batches before a term's first height, with or without that pause | Yes | | |
| 20 | | No | 5.9 | 5.2 |
| 20 | The long pause | No | 3.6 | 4.0 |
| 20 | The long pause, and at most 3 batches | No | 4.7 | 6.7 |
| **16** | | No | 3.3, 4.0 | 3.8, 3.4 |
| 16 | The long pause | No | 3.5, 3.3 | 5.4, 4.3 |
| 12 | The long pause | No | 5.7 | Over 7 |

The burst is now 16 frames, and only at the leader, because a follower may be asked for 12 heights at once. The long pause gained nothing at that size, and would
cost an honest peer 3.2 s for one overdraft. The successor's first height still takes 1.3 to 1.5 s of its 2 s.

## Wrong guesses

- The slow growth of pauses seemed to admit the flood. Nearly all of it arrives before the first pause.
- The successor's eight full batches seemed to delay its first height. With three, that height came 0.2 s later.
- The forwarding window decays in a stall, and seemed to cause the longest wait. In the trace of `stop-reading`, that wait ended with the successor's first batches.
- `--validators 100 --weight 4` seemed a cheap stand-in. Under a flood it replaces honest leaders even if the first is honest, which 400 validators do not.
  Nearly every validator there relays every payload.

## Tests

Three measures were changed so that their tests passed. Each counted less than before, so all were [restored](test-audit.md#second-audit).

| Test | Why it fails | Change that was reverted |
| --- | --- | --- |
| G3 with a `sleeper` | It counts from the onset, and a sleeper leads well for up to 21 s more | The clock restarted at that leader's silence, unless a backlog existed |
| P8 from a client's first call | A client that calls three faulty validators in a row exceeds 2 s with no fault of the ledger. The stated bound adds a hedge delay for each | Only one hedge delay was counted |
| Two tests of a stopped leader | Their limits assume detection after 0.3 `T`, as in the old replica. It now takes 0.7 to 1.0 s, and the fault-free median is 0.5 s | Detection was left out of the limits. Those variants remain as further tests, on 12 seeds |
| `bounds.rs`, and unproved work in `collusion.rs` | They allow a faulty leader 1.1 s, with batches for which an honest one gets 1.6 or 2 s | None |

## What still fails

- Three colluding leaders in a row cost 12 to 15 s with 400 validators. The first two stall for `D` and 2 `T`. The third finalizes a few heights, and stays for 3 to 5 s.
  The honest successor then needs up to 1.95 s for its first height, because its provers collude. So a shorter stall limit would break G2.
- A `junk-proofs` leader is banned by one follower after another, and stayed for 6 s. The evidence includes a batch, and is not passed on.
- With an honest leader and `junk-proofs`, 116 of 267 honest validators complained of an overdue report. With all faulty ones, 134 replace the leader. The cause is not established.
- A `slow-leader` can double the latency within L4's limit. A real honest leader with a third crashed is near that limit too.
- In `bounds.rs`, the settled p99 is over twice the fault-free one for `junk-proofs` and `sleeper`. Leaving out 3 s on each side of a change of leader
  gives 1.7 and 2.4, so late leaders explain only the first. That variant of the test was not kept.
- At a light load, 2 of 2,800 runs replace an honest successor. In one, four followers found it silent before its first batch, and faulty complaints made up
  the rest. Keepalives while a proposal waits changed nothing. In the other, its batches had proofs but no certificate for 1 s. Neither cause is established.
