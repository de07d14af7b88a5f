# A prune wrote format 6 into the directory of a running 0.5.0

**Found by** a model-made tester, on real processes.

**Symptom.** After the binary was replaced, and before the agreed restart, a scheduled `history prune` left a `retention` that the running validator refused. It could not start or back up until the upgrade.

**Cause.** Every file gets the current format. Releases before 0.5.0 were spared only because they record no member.

**Fix.** While `ledger` has an earlier format, `prune` keeps everything with `limited_by` `own_log`, and `refill` exits with 1.

**Test.** `prune_and_refill_write_nothing_into_the_directory_of_an_earlier_release`.
