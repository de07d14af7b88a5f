# Reading an archive gave a profile a discarded seal

**Found** by reading the code after [the same mistake in a validator](ops8-archiver-adopts-discarded-seal.md). A profile without the restart read an archive of the discarded heights with `statement` and `request`.
Its next `balance` exited with 2, and told the user to delete the epoch cache.

**Cause.** A reader of archives appends their seals to the client's chain, and the session stored that chain.

**Fix.** A session with `--archive` reads the epoch cache and does not write it. The next command gets the seals from validators.

**Test:** `archive_with_a_discarded_seal_does_not_block_the_profile_that_has_read_it`.
