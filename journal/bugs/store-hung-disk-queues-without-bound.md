# A hung disk queued every later height in memory

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** With each fsync blocked, a validator grew by about 1.7 MiB for every height that the others saved.

**Cause.** The window above the durable height limited only votes. Heights that the others certified entered an unbounded queue.

**Fix.** The replica thread reads no peer message while 64 heights wait for the disk, and catches up afterwards.

**Cost.** Its links then stall, so peers see it as they see a paused validator.

**Test.** `writer_is_backlogged_while_a_window_of_writes_waits` checks the limit. No test in the project hangs a validator's disk for that long.
