# A mirror never repaired a batch that the validators had pruned

**Found by** a model-made tester, on real processes.

**Symptom.** Reads of a corrupt height got 503 for ever, although `archives/` had it, and `/ready` gave 200.

**Cause.** The mirror read archives only above its store, and asked only validators for a gap.

**Fix.** It fills gaps from its archives first, every 10 s. While one remains, `/ready`, the status and the log name it. Reads of other heights go on.

**Test.** `gap_is_repaired_from_an_intact_archive_beside_a_truncated_one`.
