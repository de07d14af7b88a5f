# A gateway with a hung disk stayed ready

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** With `fsync` blocked, `/ready` was 200 for 45 s, in which no call got a response.

**Cause.** The waits for the stored height and for a stored call had no timeout, and readiness ignored the disk.

**Fix.** Readiness fails once any disk operation of the submitter has taken 5 s. The wait for a stored call ends after 5 s, and that for the height
after 10 s, both with 504.

**Test.** `submitter_is_not_ready_while_a_write_hangs`.
