# An approver voted in the ended epoch once its volume was back

Found by a model-made test of the first repair of restarts, at da6f048.

**Symptom.** Two members approved while their data volumes were not mounted. With the volumes back, their validators saved a height above the restart.

**Cause.** The validator read only the approval in `data_dir`.

**Fix.** It also reads the list beside its key. Under the restart, such a `data_dir` counts as lost, because the other one may have voted. As in
release 2, a later ordinary seal ends the ban, so an abandoned restart does not exclude its few approvers for good.

**Test.** `approval_with_another_directory_ends_the_voting_of_this_one`.
