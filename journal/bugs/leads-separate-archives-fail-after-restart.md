# `history verify` failed on separately named archives after a restart

Found by a model-made test of reads. With one `--archive` for each file, it exited with 1 after a restart that had discarded heights. The same files passed in one directory.

**Cause.** Each argument was listed by itself, so an archive was read before the restart in a later one was known.

**Fix.** The seals of all arguments are adopted first, as those of a directory are.

**Test.** `archives_that_are_named_separately_replay_without_the_discarded_heights`.
