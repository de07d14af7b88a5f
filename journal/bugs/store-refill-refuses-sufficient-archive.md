# `history refill` asked for heights that its archive held

**Found by** a model-made tester, on real processes.

**Symptom.** `data_dir` had heights 1 to 4 and the archive all later ones, but the command named heights 5 to 8 as absent.

**Cause.** A page needs the preceding checkpoint, and the replay looked for that only in archives.

**Fix.** The replay takes each height from the history or else from an archive. The error names the height at which the archives must start.

**Test.** `refill_completes_the_own_log_at_every_stage_of_a_recovery`.
