# A damaged active segment shortened the update of a backup

**Found by** a model-made test of [the earlier fix](storage2-damaged-active-segment-shortens-backup.md), on real processes.

**Symptom.** If a backup or an archive directory already held the first damaged height, its update exited with 0 without the later ones. An import added one height per run.

**Cause.** The damaged end of `active.log` stood for one height, although its length is unknown.

**Fix.** Both updates copy the rest, and then fail while that damage exists. An import adds heights up to the last stored proof.

**Test.** `damaged_active_segment_fails_the_update_of_copies_that_have_its_first_heights`.
