# A ledger with few provers stalled after a change of leader, and tolerated censorship

**Found by** reading the code, and shown in the simulator.

**Symptom.** With 40 validators, of which only one distant site proved, the second leader cut no batch and kept its term on 3 of 4 seeds.
With 5 provers among 16, a leader that censors held requests for 8.7 to 9.9 s.

**Cause.** Both rules assumed that every validator has a prover thread. A new leader assigned only the signers of its highest QC, and the nearest quorum had no prover.
The fair share followed the threads without the `f` largest claims, which are 0 with at most `f` provers.

**Fix.** The leader restricts its choice to the signers only if most of them are provers. The fair share also counts all claims, up to one thread for each validator of a quorum.
The leader that censors now holds a request for at most 1.8 s.

**Test.** `new_leader_whose_nearest_quorum_only_votes_keeps_its_term` and `leader_that_censors_is_replaced_if_only_a_third_proves`.
