# A restarted gateway returned an older balance

Found by a model-made test of reads at 9e58f39.

**Symptom.** The gateway listed accounts at height 2, was killed, and then returned a balance of height 1.

**Cause.** Only two routes stored the verified height, and only in the data directory.

**Fix.** One middleware waits for the checkpoint before any response but a server error. The checkpoint also raises the file beside the profile, in
parallel with its own write.

**Cost and limits.** A second fsync for each height that is returned. It was not timed.

**Test.** `killed_feed_and_gateway_have_stored_every_height_that_they_returned`.
