# A key file with a discarded sequence number survives a later key change

**Found** by a model-made test of `--replace-key` at a4bd6e4. A member rotated a key and wrote a key file. A restart discarded that rotation, and the member rotated its validator key. A second restart installed the key of the old file.

**Cause.** The new rotation gives the member the same sequence number as the discarded one did, and the file does not name the history in which it read that number.

**Open.** No fix was built. The file would have to store the digest of its epoch, which changes its format. An unknown digest cannot simply be refused either: the restart that is being proposed may discard the file's epoch, which is the documented use. The bug needs two restarts, and a quorum that approves the key of a file from before the first.

**Test:** the known failure `restart_refuses_a_voided_key_whose_sequence_number_was_discarded`.
