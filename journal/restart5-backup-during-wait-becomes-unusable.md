# A backup from the wait of a superseded restart is unusable

Found by a model-made test of restarts at b2454a3. **Open.**

**Symptom.** A backup was updated while a restart waited for an absent validator, and the members then restarted from that validator. No height was discarded, but the next `backup create` refused the backup.
`backup verify` and `backup restore` passed, and the restored validator exited with 2.

**Cause.** Inferred from the messages: the backup copies the seal of the unconfirmed restart, which the second one replaces.

**Why it is open.** No fix was tried. Two were considered, and neither is small. Leaving out a last restart that no height follows would also leave out a confirmed one, which rule D3 counts as evidence.
Letting an update replace the seal does not help a backup that is restored before its next update.

**Workaround.** After a second restart, create a backup at a new path.

**Test.** `backup_from_the_wait_of_a_superseded_restart_is_updated` is a known failure.
