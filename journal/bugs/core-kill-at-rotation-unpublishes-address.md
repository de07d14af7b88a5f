# A validator that was killed at its key's seal lost its published addresses

**Found by** a model-made test with random faults at 9e58f39.

**Symptom.** It was ready after its next start, but no validator or client had its address.

**Cause.** The stored address book still held the record of its old key, so it signed no new one. The next merge dropped that record.

**Fix.** The book drops records of retired keys when it is loaded, and the validator checks its own record after every change.

**Test.** `validator_that_stopped_at_the_seal_of_its_new_key_publishes_its_address_again`.
