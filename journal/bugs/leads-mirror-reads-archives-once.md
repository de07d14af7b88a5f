# A mirror read its archives only at its start

Found by a model-made reading of the mirror.

**Symptom.** On a pruned ledger, a mirror stayed unready until its next start if its archives arrived later, or reached into epochs that it did not know yet.

**Fix.** While the validators cannot supply its next height, it reads the archives every 10 s.

**Test.** `mirror_of_a_pruned_ledger_reads_archives_that_arrive_after_its_start`.
