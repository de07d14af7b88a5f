# A backup from the wait of a superseded restart was unusable

**Found** by a model-made test of restarts at b2454a3. A backup was updated while a restart waited for an absent validator, and the members then restarted from that validator.
No height was discarded, but the next `backup create` refused the backup. `backup verify` and `backup restore` passed, and the restored validator exited with 2.

**Cause.** The backup copies the seal of the first restart, which the second one replaces. Both the update and the validator took any contradicted seal for a discarded history.

**Fix.** A restart that no height follows is given up once a later one is known.

- `backup create` removes it if the validator has a restart that was proposed later, and has any heights that the first one certified.
- A validator moves it to `discarded-*/`, with those heights, once a quorum of its peers contradicts it, and starts again. It must have no voting record or permit, and no
  height above the peers' seal, so it is then like one that restored an older backup. A validator that finds its key in no epoch also makes this check.

Leaving such a restart out of the backup was rejected: it would also leave out a confirmed one, which rule D3 counts as evidence, and would not repair existing backups.

**Limit.** If the second restart discards or replaces a height that the first certified, `create` refuses the backup, like any with discarded heights.

**Test:** `backup_from_the_wait_of_a_superseded_restart_is_updated`, `backup_with_heights_that_a_superseded_restart_has_certified_is_updated`.
