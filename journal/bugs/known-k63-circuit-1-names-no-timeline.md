# On circuit 1, a paused gateway could pay a key again after a restart

**Found by** a model-made review, as a stated limit.

**Cause.** A request names its timeline from rules version 2 on, and circuit 1 allows only version 1.

**Fix.** The field is in no circuit. A restart that may discard heights now requires it under every rules version. The restarts of earlier releases do not, because stored requests follow them.

**Test.** `request_with_a_key_from_before_a_restart_is_invalid_on_circuit_1`. `transfer_to_a_retired_account_is_rejected_alone_on_circuit_1` pays keys after such a restart.
