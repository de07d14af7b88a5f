# Why P8's delay and gate G2 cannot both hold on hosts that pause

P8 promises 1.75 s, plus 1.1 s for each faulty leader. G2 promises that no timeout removes an honest leader with a sound machine and link. Four changes of the timers
([1](leader-replacement.md), [2](change-of-leader.md), [3](allowances.md), [4](certificate-gaps.md)) each repaired one promise and broke the other. A model-made review argued that this is
unavoidable. This entry checks its three steps by reasoning, with the measurements of those entries. Nothing new was run.

Let an honest host pause for `D` without notice. On the test bed, hosts were silent or behind for 2.7 to 3 s.

| Step | Claim | Verdict |
| --- | --- | --- |
| 1 | If the faulty third withholds its votes, nothing is saved during `D` | Holds in every protocol. Of 400 validators, 133 withhold and one pauses, which leaves 266 of the 267 signatures that a receipt needs. So `D` > 1.75 s breaks P8 under an honest leader, whatever the timers are |
| 2 | A paused honest leader looks like a silent faulty one, so G2 keeps both for `D`, and each faulty leader costs `D` | Holds only if G2 covers a leader that pauses. As worded it does not, since that machine is not sound. The next paragraph closes this gap |
| 3 | Exempting paused leaders is not enough, because a faulty one can imitate the slowest honest handover, of 1.5 s | Holds for this handover, which is already over 1.1 s. It is a measurement, and no lower bound: a faster handover would move it |

**The gap in step 2.** Pause a needed *voter* instead, under a sound leader. G2 then applies, and the followers see no certificate for `D`. A faulty leader shows them the same by discarding one vote, since votes
go only to the leader and its collectors. So a `certificate` limit below `D` breaks G2, and one above 1.1 s breaks P8. That holds for every choice of timers in this protocol.

It does not hold for every protocol. If overdue votes went to all validators, a running quorum would form its certificate without the leader, and only a real pause would remain, which step 1 covers.
That is a collection without a leader, at 160,000 messages for each overdue round, just when hosts are short of CPU. It has not been built.

## Decision

- The timers stay. Another value only chooses the `D` at which G2 fails instead of P8.
- Both promises stay as they are written, and their failures stay [known issues](../KNOWN-ISSUES.md#delay) with unchanged marked tests: colluders beside a slow voter, a starved successor, a leader just under its limits, and a leader that stops.
- What can hold together is weaker: both promises while at most a third are faulty *or* paused. So a validator that trails must not stay behind, and must not complain while it is. That work needs no timer.
