# A repeated rotation failed and left the key in force in a side file

**Found by** a model-made test of the operator's commands at feae561.

**Symptom.** `rotate-key` timed out in an outage, and was repeated. The first change was then sealed, the repeat exited with 1, and the key file held the retired key.

**Cause.** [Each attempt has its own key](keys2-rotation-installs-stolen-pending-key.md), and the command looked for an earlier attempt's success only at its start.

**Fix.** It looks again after a failure, installs that key, and starts over.

**Test.** `rotation_that_an_earlier_attempt_overtakes_leaves_the_key_in_force_in_its_file`.
