# After a restart, the approvers advised an index for a member that was never admitted

**Found by** a model-made tester. Two admissions were approved for one index, and the first was applied. After a restart its member was refused, and the other got the index.

**Cause.** An approver took its last approval for the applied one.

**Fix.** With several names for an index, an approver refuses all of them, unless the proposer has the discarded seal or gives `--reuse-index`.

**Test.** `index_that_was_approved_for_two_members_goes_only_to_the_admitted_one`.
