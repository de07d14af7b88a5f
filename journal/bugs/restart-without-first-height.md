# A restarted ledger finalized no height, and early payments failed

**Found by** an end-to-end test that failed in some runs at dc4fc9d2. Rules version 2 was suspected, and was not involved. There were three causes.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An audit above the restart's height waited for 300 s | Only a validator whose new voting record had no QC yet asked for an empty batch. If the first blocks were certified before its next check, nobody did | Each validator asks for one until a height follows the restart |
| A keyed `transfer` that started before the validators ended as `unknown` | Its submitter had adopted the profile's discarded height, and failed when it learned of the restart | Before anything is submitted, the command drops that height and starts its submitter again |
| A second command of the same profile waited for its whole timeout | It looked up the timeline of its height in the profile's file, which the first command had replaced | Each process judges the record that it has loaded |

**Tests.** `ledger_is_restarted_below_a_lost_batch_that_the_aggregate_cannot_pass`, `idle_ledger_finalizes_a_height_after_its_restart`, `payments_that_start_before_the_restarted_validators_are_saved`.
