# The approver of an abandoned restart did not vote until the next seal

Found by a model-made review of the first repair of restarts, at feae561.

**Symptom.** One member approved a restart, and the others resumed without it. Its validator then neither voted nor served reads.

**Cause.** Rule D4 banned its votes for the whole epoch.

**Fix.** The validator asks its peers for their state every 5 s. The ban ends with a finalized height above the restart and above the member's `--discard-through`.
A quorum has signed that height, and its members refuse the restart, so the restart can no longer get its approvals without their consent.

**Limit.** If more than `f` have approved, the rest cannot save such a height. They may have approved too, unknown to the first, so no height is safe until the restart
is completed. With intact disks that loses nothing.

**Test.** `approver_votes_again_once_the_others_have_saved_a_height_above_its_restart`.

**Known failure.** `ledger_resumes_after_two_members_approve_an_abandoned_restart`.
