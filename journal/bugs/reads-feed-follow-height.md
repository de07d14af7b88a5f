# After `feed --follow`, a later command read an older state

Found by a model-made test of reads at 9e58f39.

**Symptom.** The feed printed a credit at height 2 and was interrupted. `balance` with the same profile then returned height 1 from a validator that
was behind.

**Cause.** A session stored its height only when it was dropped: after its output, and never after a signal.

**Fix.** Every path to standard output or an output file first stores the height and the epochs of all open sessions. Storing on each verified
certificate was rejected, because it puts an fsync into the verification of receipts. A stored height can now outlive a restart that discards it, so
the profile also stores the epoch of its certificate. A session that sees a later restart below that height warns, and lowers it.

**Cost and limits.** One fsync for each output that follows a new height. A profile in a read-only directory still only gets a warning.

**Test.** `killed_feed_and_gateway_have_stored_every_height_that_they_returned`, and
`profile_is_told_of_a_restart_below_its_height_and_then_keeps_later_heights`.
