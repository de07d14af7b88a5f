# An old copy of release 1's gateway data paid a key again

**Found by.** A model-made test of backups at 9e58f39.

**Symptom.** A gateway that was restored from a copy paid a key that release 1 had paid after the copy was made. With no directory at all, it refused.

**Cause.** Any database of release 1 was taken as complete, and switched off the index of payments without a recorded key.

**Fix.** The index is always built, and omits only the requests that the database has. It is built again if the database's request count changes. That
also covers a second gateway's requests, but not [a damaged journal](gateway-release-1-journal-loses-keys.md). Pruned heights count as covered up to the height that the database,
or a cache of an earlier release, had reached.

**Cost.** Beside an intact database too, a new key other than a UUIDv7 gets 410 if its transfers equal ones that a command of release 1 paid.

**Test.** `database_of_release_1_does_not_vouch_for_a_request_that_it_lacks`.
