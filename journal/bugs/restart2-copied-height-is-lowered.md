# A copied verified height was lowered to an earlier restart

Found by a model-made test of restarts at da6f048.

**Symptom.** A member copied `verified-height-*` from its payment host, and `change approve` lowered it and accepted a restart below it.

**Cause.** The [fix that stores heights early](reads-feed-follow-height.md) kept the height's epoch in a second file, and paired the copied height
with the local, older epoch.

**Fix.** The second file names its height too, and counts only for that height. The first file stays one number, which earlier releases wrote.

**Test.** `profile_is_told_of_a_restart_below_its_height_and_then_keeps_later_heights`.
