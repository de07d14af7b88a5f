# A reused request id made a validator refuse all requests

**Found** by a model-made test of the core at 8d311ee. After a disk hang of 3 s, a validator answered `not_ready` for 45 s, and complained of an honest leader.

**Cause.** Its storage lacked the id's first use, so it accepted the second. [The leader discarded that](disk-reused-request-id-pays-again.md), but the validator kept it until
its expiry, and concluded that its own messages were lost.

**Fix.** Once a second, a validator applies the leader's check to its 256 oldest unordered requests, off the replica's thread, and drops the reused ones.
Checking only its reports would miss another member's large request, which is never reported.

**Test:** `reused_id_does_not_stay_pending_on_a_validator_whose_disk_hung_during_its_first_use`.
