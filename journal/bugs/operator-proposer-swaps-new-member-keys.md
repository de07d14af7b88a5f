# A proposer could replace a new member's keys unseen

**Found by** a model-made test of the operator's tools at 9e58f39.

**Symptom.** The proposer put its own transfer and validator keys into the joiner's `member.json`. Approvers confirmed the admin key, the only one shown, and gave the proposer a second vote and the joiner's credits.

**Cause.** Each key proves possession by itself, and the description left out three of the four.

**Fix.** `change join` and every description print all keys that an action installs, from one function. A validator's key is shown with its voting key.

**Test.** `approver_and_new_member_see_every_key_of_that_member`.
