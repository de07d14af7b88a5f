# Archives of discarded heights stood for the new ones

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** After a restart from a backup that was older than the archives, `export` skipped the new heights, `prune` deleted them, and `import` put discarded transfers in their place.

**Cause.** The commands took heights from an archive's header, and never loaded the stored seals.

**Fix.** They load the stored chain first. An archive ends at the first restart that its own chain lacks. `prune` and `import` also compare headers with the stored ones, and `backup create` refuses a backup of another history.

**Test.** `archives_and_backups_of_discarded_heights_do_not_stand_for_the_new_ones`.
