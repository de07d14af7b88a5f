# Gaps in the wait for absent validators

Found by a model-made test of [that wait](restart-loses-height-of-non-approver.md), at 62b6738.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The only holder of a height followed its exit message and started empty, so the ledger resumed without it | The message predated the wait | It says to propose a restart from there | `height_that_only_a_non_approver_holds_survives_a_restart_by_members_without_disks` |
| During the wait, commands called saved transfers lost, and cached the restart | Validators served it at once | `/v1/epochs` answers 503 until the validator is ready or has a later height | The same |
| The holder's restart was refused, whatever the consent | The first restart had certified a losing batch, which then counted as finalized | Consent covers heights that only a superseded restart certified, and `apply` moves them aside | `restart_from_the_holder_of_a_saved_height_supersedes_one_that_certified_another_batch` |
| One member's `--without-validator` counted for the others | A validator that had used its permit reported an intact record | A report has a third state, which does not count towards `f` + 1 | `consent_of_some_members_does_not_count_for_another` |
| By reading, a non-approver with its voting log but no history counted as intact | Only `approve` checked that | Its start checks it too, and gives it a permit | `non_approver_with_its_voting_log_but_no_history_does_not_count_as_intact` |

The same test found that a restart [does not wait for a later member](restart-omits-later-member.md).
