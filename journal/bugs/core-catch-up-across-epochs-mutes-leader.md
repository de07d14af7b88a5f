# A validator that caught up across epochs muted the leader

**Found by** a model-made test of the validator at 9e58f39.

**Symptom.** A wiped validator reported the honest leader as banned, and stayed unready for up to a minute.

**Cause.** It charged every message of a later epoch as unsolicited, so the leader's batches overdrew its budget again and again.

**Fix.** A message of a later epoch is free if the validator has verified the seals up to that epoch. The cost is that such messages have no budget while the validator is behind. They are decoded and dropped.

**Test.** `b4_messages_of_a_later_epoch_are_free_only_if_that_epoch_is_verified`.
