# A validator whose disk hung during a seal banned the next leader

**Found by** a model-made test of the core at feae561.

**Symptom.** After a hung disk, a seal and a change of leader, the validator did not read the honest leader for 16 s. With another validator down, a transfer took 12 s.

**Cause.** The messages that had waited for the next epoch were handled at once, before their term certificate was verified. So the leader's batches were charged to its budget for unsolicited messages.

**Fix.** Those messages are free, because their buffer already bounds them.

**Test.** `b4_messages_that_waited_for_their_epoch_are_free`.
