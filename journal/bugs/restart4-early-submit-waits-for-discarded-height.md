# A payment command waited for a discarded height

Found by a model-made test of restarts at 62b6738.

**Symptom.** `submit`, `runs` and a keyless `transfer` that started before the restarted validators timed out with "finalized height 1, below 3".

**Cause.** The payment index follows the epochs only between reads, and its read started at a discarded height. My first guess, the feed's `min_height`, changed nothing in
this case, but had the same mistake.

**Fix.** A later epoch interrupts that read, and each attempt of the feed uses the present verified height.

**Test.** `command_that_starts_before_the_validators_drops_a_discarded_height_from_its_index`.
