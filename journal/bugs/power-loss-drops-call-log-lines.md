# A power loss dropped the call log's lines for paid calls

Found by a model-made tester, with a shutdown of an ext4 image.

**Symptom.** After a power loss 10 s after the last response, the log had none of 20 paid calls.

**Cause.** Neither the log nor its directory was ever synced.

**Fix.** A thread syncs each changed file, and the directory after a rotation, at most every 50 ms. A call does not wait for that. Waiting would add a sync to each payment, and a sync of over 2 s would refuse payments.

**Limit.** A power loss can drop the lines since the last finished sync.

**Test.** `lines_of_the_call_log_are_synced_also_after_a_rotation`.
