# A validator that left a superseded restart logged a fatal error

**Found by** a model-made test of restored backups.

**Symptom.** The validator logged `ERROR stopping`, with the advice to move `data_dir` aside, and then recovered by itself.

**Cause.** The supervisor logged every error as final, before `run_node` had tried to resolve this one.

**Fix.** It logs a warning without advice. If the node cannot resolve the conflict, it exits with the full error as before.

**Test.** `backup_from_the_wait_of_a_superseded_restart_is_updated`.
