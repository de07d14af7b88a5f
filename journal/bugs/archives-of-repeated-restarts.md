# Archives of a discarded restart stood for the ledger

**Found by** reading the code, and confirmed by a model-made test.

**Symptom.** After a restart that discarded an earlier one, a profile that knew only the earlier one read the discarded heights from a directory with both. If the later restart was at a greater height, `export` skipped the heights between the two. After two restarts of release 2, `history verify` and a new profile read them too. A third export of equal heights found its file name taken.

**Cause.** Any known restart that an archive lacked counted as the later one, and the archive was cut at that restart's height. Restarts of release 2, and those after one with a later date, were ordered by file name.

**Fix.** Two chains are ordered by the latest restart that only one has, with the expiry in place of a time for release 2. An archive ends where the chains diverge. One whose chain is the later is refused by name, also by an exporting validator, so a wrong date cannot put the two into one directory unnoticed.

**Test.** `archive_directory_gives_the_history_of_the_last_restart_or_an_error`.
