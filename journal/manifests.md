# Absence is no evidence: manifests

## Problem

Five known bugs had one cause: code took an absent file for one that was never needed. Each had a test that was marked as a known failure.

| Absent | Taken for | Result |
| --- | --- | --- |
| A file of `quotas/` in a backup | A seal that the validator had not applied | `backup verify` passed |
| The same file in `data_dir` | The same | Past balances got 410 once a search gave up |
| The watermark and the last segment of an earlier release | A crash between a proof and its batch | A short backup exited with 0 |
| The batch of the aggregate, or a later one | A gap that peers would fill | A restarted ledger stayed halted |
| The active segment | Nothing: writes to the open file succeeded | An exit at the next seal of the segment, and acknowledged writes that were not durable |

## Decisions

**A backup lists every file with its digest.** The marker `backup` says whether a manifest must exist, so a deleted manifest differs from a
backup of an earlier release. An update replaces files before it can write the next manifest, and must leave the backup valid at every step. So
it sets `update.pending`, under which `verify` requires only that the files exist which no update removes. A lost file that the validator cannot
supply stays listed; otherwise the next nightly update would hide the loss. The cost is a second read of the backup in `create` and in `verify`. It was not timed.

**Without a watermark, the highest proof counts as a height.** That rule held for format 4, and now has no exception. The price is a false alarm
after a crash of an earlier release, which a start ends. The voting log is no such evidence: every running validator has batches above its history.

**One function finds the usable end,** the first unreadable batch above the aggregate. `backup verify` reports it, and a restart is proposed below it.
Storing a certificate and a checkpoint with each aggregate was the first plan. It would not have helped an existing backup, and the aggregate's own statement
already has the checkpoint. The certificate is needed only until the aggregate advances.

**The epoch chain is the manifest of `quotas/`.** It names each seal that sets a quota, so a validator knows which files it lacks, and restores them in the background.

| Option | Result |
| --- | --- |
| A snapshot at the first kept height, instead of `quotas/` | Rejected by reasoning. Each prune would replay, hash and write all accounts, 300 MB at 30 million, for 4 bytes a member |
| The account count of each seal | Peers' claims about a pruned seal can be checked only through a later state root, as with the quotas themselves |
| Keep `quotas/`, and restore what is absent | Chosen. No format changes |

The snapshot also would not have removed any source. A validator that synced, or that an earlier release pruned, has no state at its first kept height, and needs
peers, archives or the search to get one. The search stays, because a ledger that release 2 pruned by hand may have no other source at hand. It runs once in the background
and stores its result, where it used to run in every read.

## The property test

`tests/damage.rs` of `storage` deletes every file and directory of a data directory, a backup and an archive directory, and cuts and flips every file at three offsets.
Then either the store's verification fails, or a validator that starts from it alone gives the same batches, statements and past balances. With the manifest
removed as a planted bug, it reports the deletions of `quotas/`, `evidence/` and `addresses`.

## Archives

An export writes a deleted archive again only while the validator has its heights. After a prune it exited with 0, because the directory looked like one that was started later.
Each export now adds the directory's heights to a manifest there, and fails if a listed one is in neither place. Heights and not file names are listed, so another member's archive is a repair.
Requiring every height from 1 was rejected: a member that joined after the ledger had pruned could never export without an error. [Last copies](last-copies.md#older-limits) covers a deletion before the first manifest.
