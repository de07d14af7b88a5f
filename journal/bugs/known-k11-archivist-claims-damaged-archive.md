# Archivists claimed archives that had become corrupt

**Found by** a model-made tester, on real processes.

**Symptom.** One bit flipped in the first archive of all three archivists, without a change of its metadata. Months later a fourth validator pruned the last intact copy on their word.

**Cause.** An archive was read once. Its length and change time then stood for its contents for ever.

**Fix.** Each scheduled run reads the files whose last check is older than 28 days. A failed check withdraws the claim. See [last copies](../last-copies.md).

**Cost.** Every directory of archives is read about once a month.

**Test.** `validator_reports_an_absent_volume_and_finds_silent_damage_of_an_archive_within_a_month`.
