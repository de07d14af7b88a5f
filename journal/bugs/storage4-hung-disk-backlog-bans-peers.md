# After a long hang of its disk, a validator banned honest peers

**Found by** a model-made test of the storage fixes at eda8815.

**Symptom.** A disk hung for over 64 heights and across a seal. Afterwards the validator did not read up to three honest peers, and with another validator down a transfer took up to 60 s.

**Cause.** A regression of [the limit on the write queue](store-hung-disk-queues-without-bound.md). The frames of the whole hang waited, were then handled at once, and overdrew their senders' budgets.

**Fix.** Frames wait for at most a second of a backlog, which every budget allows. Later ones are discarded, and the validator catches up as after a partition. The report's script failed in 4 of 4 runs before, and in 0 of 4 after.

**Test.** `frames_are_postponed_for_a_second_of_each_backlog_and_then_discarded` checks the policy. No test in the project hangs a validator's disk for that long.
