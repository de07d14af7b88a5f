# A pruned mirror accepted archives that lacked its heights

**Found by** a model-made tester, on real processes.

**Symptom.** After the loss of `archives/`, any one archive let the mirror start, and `failing_tasks` stayed empty.

**Cause.** A directory without a manifest counted as started after the prune.

**Fix.** A mirror has had every height, so its archiver fails while the directory lacks one.

**Test.** `mirror_prunes_old_heights_and_still_dumps_them`.
