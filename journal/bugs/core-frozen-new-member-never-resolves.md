# A frozen member that joined after genesis could not resolve its requests

Found by a model-made test of the core at 9e58f39.

**Symptom.** Every validator answered `invalid_signature`, for a saved request and for an expired one.

**Cause.** Admission searched the history only if the member's key differed from that of genesis. Neither had a key.

**Fix.** It searches for every member that joined later. A validator that has not reached the seal, or lacks heights, now answers `not_ready` instead
of `invalid_signature`; that case was seen once in a record, and is fixed by reading.

**Test.** `frozen_member_that_joined_after_genesis_gets_its_receipt`.
