# A history that had lost its end passed for a shorter one

**Found** by a model-made test of storage at 8d311ee. It deleted each file of a `data_dir`, a backup and an archive directory, cut or zeroed its last frame, or zeroed all of it.
With 8 saved heights, `backup create` exited with 0 at height 0 without `history/active.log`, and at height 7 without its last frame. `history export` exited with 0 too.
A ledger's only validator served reads below its own receipt.

**Cause.** Only a later batch or a bad frame showed a lost batch, and a start drops a bad last frame as a torn write. A running validator kept writing to a deleted `active.log`.

**Fix.** `history/watermark` holds the highest finalized height. Heights through it count as held, so backups and exports name them, an import supplies them, and a restart needs consent to discard them.
The validator names them in its status, and serves no reads until it has them again. The scan also rewrites a deleted `active.log` from the open file.

Taking the last proof as the watermark was rejected: proofs are written first, so after an ordinary crash a backup would fail.

**Cost.** One unsynced write of 20 bytes for each group of finalized heights, and one synced file at each start. It was not timed.

**Lost watermark.** With the watermark the lost heights went unnoticed again, and validators that had all lost `history/` were ready at height 0. Every start of format version 4 writes the file, so its absence
beside such a `ledger` file is a loss. The highest proof, snapshot, index file or aggregate then takes its place, in a start, a backup and an export, also on a pruned ledger. A running validator writes a batch after its proof, so a
reader waits up to 1 s for that batch. Tests: `loss_of_the_watermark_and_the_last_segment_fails_a_backup`, `lost_history_directory_fails_backups_and_exports_also_after_a_start`,
`crash_between_a_proof_and_its_batch_does_not_fail_a_backup` and `backup_without_a_watermark_waits_for_the_batch_that_a_validator_is_writing`.

**Earlier releases.** Their directories have no watermark, so a lost end leaves the same files as a crash between a group's proofs and its batches. [Both now fail a backup](../manifests.md).
Test: `lost_last_segment_of_an_earlier_release_fails_a_backup`.

**Requests below the watermark.** On 1 and on 4 validators that had all lost their batches, raw requests stayed `pending`, and every read of accounts, headers and feeds got 503. The voting record permits no other batch at a lost height.
While the voting log still held the batches, the validators finalized the same ones again. Test: `validators_that_have_all_lost_their_history_save_no_request_at_a_lost_height`.

**Refuted.** A backup has no `active.log`. `verify` and `restore` failed for all four faults in each of its history segments, and `verify` for every damaged file. It passed only deletions of files that the rest replaces.
`history verify` and `export` failed for every damaged archive, and `export` wrote a deleted one again. That ledger had not pruned, and had no index, evidence or address files.

**Test:** `lost_end_of_the_history_fails_backups_and_exports_also_after_a_start`, `running_validator_writes_a_deleted_active_segment_again`,
`validator_names_the_lost_end_of_its_history_until_its_peers_supply_it`, `only_validator_serves_no_read_below_a_saved_height_that_it_has_lost`.
