# A repeated contribution replaced an admin key that was offline

**Found by** a model-made test of the operator's tools at 9e58f39.

**Symptom.** After a rehearsal, `genesis contribute` generated a new admin key without a word. The offline one could then approve nothing.

**Cause.** It checked only that the two online keys were still there. `change join` checked none.

**Fix.** Both refuse while a key that their earlier output names is missing, and say to put it back.

**Test.** `repeated_contribution_or_join_generates_no_second_key`.
