# Junk provers made honest validators complain of an honest leader

**Found by** a model-made simulation of 400 validators, in which 116 of 267 honest ones complained. 134 would seem to replace the leader.

**Cause.** We logged each complaint of rule R5 with its report, in five runs of `case junk-proofs --leader small --faulty-leaders 0`. In four, no honest validator complained.
In the fifth, 104 honest validators passed the deadline of one report, and of no other. Its reporter was faulty. Junk provers are banned or paused by one peer after another,
so such a report reaches only some validators, and the leader does not read the reporter's forwards. The leader pulls a report once 134 validators have named it.

**Why it needs no fix.** Complaints about a report count only for that report, and need a quorum of 267. With all 133 faulty validators that takes 134 honest watchers,
which is exactly the number whose notices make the leader pull and order it. So the count can approach 134 without being near a replacement. Rule R5 now says so.

**Test.** `equal_or_equivocated_reports_with_false_notices_do_not_replace_an_honest_leader` and `different_reports_to_each_follower_do_not_replace_an_honest_leader` cover both sides of that threshold.
