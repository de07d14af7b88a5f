# An outdated validator made `--replace-key` refuse a valid file

**Found** by a model-made test of [an earlier fix](reads6-time-repair-installs-voided-key.md), which caused it. During a halt, a new host reached two wiped validators and one that had missed the member's last key change. `propose` refused its key file as voided.

**Cause.** One voting validator counted as confirmation of the member's sequence number, so the file had an old number and no time.

**Fix.** Only a voting quorum confirms the number. Otherwise the file has its time.

**Test:** `restart_takes_a_key_from_a_new_host_that_reached_only_outdated_validators`.
