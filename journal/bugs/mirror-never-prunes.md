# A mirror ignored `--max-history-days`

**Found by** a model-made reading of pruning at 99f96313.

**Symptom.** `store/` kept every height, without an error.

**Cause.** A directory without a recorded member is not pruned, in order to protect the own log. A mirror has neither.

**Fix.** A mirror prunes without that step.

**Test.** `mirror_prunes_old_heights_and_still_dumps_them`.
