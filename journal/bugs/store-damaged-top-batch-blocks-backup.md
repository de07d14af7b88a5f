# A damaged newest batch blocked every offline command

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** `backup create` and `history export` copied nothing.

**Cause.** Opening the history read its highest certificate, and failed.

**Fix.** It steps down to the highest readable height. The commands name the damaged ones, and `import` repairs them.

**Test.** `damaged_newest_batch_is_named_and_all_others_are_copied`.
