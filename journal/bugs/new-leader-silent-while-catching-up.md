# A new leader was silent while it caught up

**Found by** a model-made trace of seed 26 of `flood` in the simulator.

**Symptom.** Four followers complained that an honest new leader was silent, and faulty validators' complaints completed its replacement.

**Cause.** The leader had banned its predecessor, and needed 0.6 s to fetch the last height. It sent keepalives only while its own chain had an unfinalized batch, and it had none.

**Fix.** It also sends them while it knows a certificate above its finalized height. Rule L3 still bounds that time.

**Test.** `honest_successor_of_a_faulty_leader_keeps_its_term`.
