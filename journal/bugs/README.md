# Bugs

Each entry has one bug: its trigger, its cause and the fix. An entry describes the code of its time.

- [Reading an archive gave a profile a discarded seal](archive-read-caches-discarded-seal.md)
- [An archived statement that started after its end succeeded](archived-statement-starts-after-end.md)
- [Archives of a discarded restart stood for the ledger](archives-of-repeated-restarts.md)
- [An expiry chose the archives of a discarded restart](archives-ordered-by-expiry.md)
- [A backup with the aggregate of other heights passed](backup-aggregate-not-verified.md)
- [A failed update ruined its backup](backup-failed-update-ruins-backup.md)
- [The gateway paid a file of release 1 again](backup-gateway-run-repays-release-1-file.md)
- [An interrupted restore could not be repeated](backup-interrupted-restore.md)
- [A late payment of release 1 was paid again](backup-known-k5.md)
- [A backup under load lacked its last proofs](backup-live-backup-lacks-proofs.md)
- [An old copy of release 1's gateway data paid a key again](backup-old-release-1-gateway-data-pays-twice.md)
- [A partial import stopped new gateways](backup-partial-import-stops-new-gateways.md)
- [Archives of discarded heights stood for the new ones](backup-prune-trusts-abandoned-archive.md)
- [A write-protected backup could not be read](backup-read-only-backup-not-restorable.md)
- [A restore hid missing heights](backup-restore-hides-missing-heights.md)
- [Scheduled pruning undid an import](backup-schedule-prunes-import-at-once.md)
- [`backup verify` passed a damaged file of quotas](backup-verify-skips-quotas.md)
- [A wiped validator was ready before it had its history](backup-wiped-validator-ready-before-refetch.md)
- [A discarded call of release 1 got the result of another call](cache10-release-1-key-reports-other-payment.md)
- [A key was paid twice after one restart had replaced another](cache10-second-restart-pays-key-twice.md)
- [A run was paid twice after one restart had replaced another](cache10-second-restart-pays-run-twice.md)
- [`audit --follow` ignored `--min-height`](client-audit-follow-ignores-min-height.md)
- [A pause of the own validator hid kept history for two minutes](client-brief-pause-hides-kept-history.md)
- [A dry run exited with 0 without its output](client-dry-run-exits-0-without-output.md)
- [One validator's `first_height` decided where a read started](client-liar-cuts-search-and-statement.md)
- [A key past its retention got 403 instead of 410](client-old-paid-key-gets-403.md)
- [A receipt replaced that of another member](client-receipt-replaces-other-payment.md)
- [A timeout of a search counted as pruned history](client-search-timeout-pays-again.md)
- [A second renewal ended the token in use](client-second-renew-ends-token.md)
- [A member's token could last almost 32 days](client-token-lasts-32-days.md)
- [Routes without parameters accepted an unknown one](client-unknown-parameter-accepted.md)
- [A fast clock made rejected amounts count against a daily limit](clients-daily-limit-counts-rejections.md)
- [A flipped bit in the payment index paid a run again](clients-damaged-index-pays-twice.md)
- [A frozen member's gateway stayed ready](clients-frozen-gateway-stays-ready.md)
- [A gateway stayed ready for 5 s without a quorum](clients-gateway-ready-after-quorum-loss.md)
- [A gateway's file of rejected rows could not be retried with `submit`](clients-gateway-rejected-file-not-retryable.md)
- [Concurrent `transfer --key` commands refused new keys after pruning](clients-keyed-transfer-after-pruning.md)
- [A hidden file stopped every read of an archive directory](clients-macos-file-stops-archives.md)
- [Payments of the preview were paid again after the upgrade](clients-preview-payments-paid-again.md)
- [A cut-off validator made an account and a request unknown](clients-reads-need-own-validator.md)
- [One validator could omit calls from `request --id`](clients-request-id-omits-rejections.md)
- [Caches from before a restart paid again, and reported discarded payments](clients-restart-stale-caches-pay-twice.md)
- [A cut-off validator hid payments from `submit` and `transfer`](clients-stale-validator-pays-again.md)
- [A malformed CSV of 1 MB took minutes to refuse](clients3-csv-parse-is-quadratic.md)
- [Different ids counted as one](clients3-different-ids-count-as-one.md)
- [Small runs starved a large one](clients3-large-run-starves.md)
- [Misread UTF-8 without ASCII characters was paid again](clients3-misread-utf8-pays-again.md)
- [A column such as `Source` got a file refused](clients3-ordinary-column-refused.md)
- [A preempted run sent its rejected rows again](clients3-other-run-changes-outcomes.md)
- [A refused retry left a payment without a result in the call log](clients3-refused-retry-drops-logged-result.md)
- [`--skip-paid` took invoice 0004712 for 0004711](clients3-skip-paid-drops-new-invoice.md)
- [A row with a corrected payer was not compared with its run](clients5-corrected-payer-pays-twice.md)
- [References of one day made the comparison quadratic](clients5-dated-references-stall-runs.md)
- [A gateway's row refused the later ids of its standing order](clients5-gateway-id-refuses-later-ids.md)
- [The first row of a paid linked group was not recognized](clients5-linked-group-first-row-missed.md)
- [`transfer --key` did not cache its own key](clients5-own-key-missing-after-pruning.md)
- [A title with two dates was refused](clients5-period-title-refused.md)
- [The retry of a file of rejected rows was refused](clients5-rejected-file-retry-refused.md)
- [`--skip-paid` took one invoice of a day for another](clients5-skip-paid-drops-dated-reference.md)
- [`--skip-paid` took `2027.020` for `2027.002`](clients5-skip-paid-drops-decimal-reference.md)
- [A key with which release 1 opened an account opens another on a new gateway](clients8-release-1-open-account-key-opens-second-account.md)
- [A backlog of concurrent requests was copied to a second validator](concurrent-backlog-is-copied.md)
- [A validator that caught up across epochs muted the leader](core-catch-up-across-epochs-mutes-leader.md)
- [Anonymous calls gave members and probes 429 behind a proxy](core-changes-route-drains-rate-limit.md)
- [A heavy member's expired requests delayed a light member](core-expired-requests-delay-light-member.md)
- [A validator with a fast clock counted as a voter](core-fast-clock-counted-as-voter.md)
- [A frozen member that joined after genesis could not resolve its requests](core-frozen-new-member-never-resolves.md)
- [After disks had hung, finality resumed late](core-hung-disks-inflate-leader-timeout.md)
- [A validator that was killed at its key's seal lost its published addresses](core-kill-at-rotation-unpublishes-address.md)
- [A leader with a slow clock banned every honest peer](core-notice-period-bans-honest-peers.md)
- [A removal halted the ledger if only the removed validators had its seal](core-removal-drops-only-holders-of-seal.md)
- [A rotation erased the old key while one validator had the seal](core-rotation-erases-key-before-seal-spreads.md)
- [A leader with a slow clock dropped a valid request](core-slow-leader-clock-drops-request.md)
- [Other callers kept `revoke-key` from working](core3-anonymous-waits-block-revocation.md)
- [A validator whose disk hung during a seal banned the next leader](core3-hung-disk-at-seal-bans-leader.md)
- [One member's waiting calls stopped every other member's payments](core3-one-member-takes-all-waiters.md)
- [Two queued requests with one id both executed](core3-queued-reused-id-pays-twice.md)
- [A reused request id made a validator refuse all requests](core5-dropped-reused-id-cuts-off-validator.md)
- [A seal above 32 KiB was not offered](core5-large-seal-not-offered.md)
- [A validator never found peers that had all moved and rotated their keys](core5-moved-rotated-peers-unreachable.md)
- [A damaged batch at the newest snapshot's height prevented every start](core8-damaged-snapshot-batch-blocks-start.md)
- [A hung archive volume stopped a validator at its next key rotation](core8-hung-archive-volume-stops-rotated-validator.md)
- [Validators answered from the index of discarded heights](disk-restart-keeps-discarded-index.md)
- [A reused request id executed again](disk-reused-request-id-pays-again.md)
- [An unreadable sector was never repaired](disk-unreadable-sector-never-repaired.md)
- [A repeated approval gave a second empty voting record](epochs-K17-second-empty-record.md)
- [A frozen member could not revoke its stolen key](epochs-frozen-member-cannot-revoke.md)
- [After a time repair, a running gateway paid nothing](epochs-gateway-stuck-after-time-repair.md)
- [`init` commented out the addresses that it was given](epochs-init-comments-out-addresses.md)
- [A repeated revocation voided no pending rotation](epochs-repeated-revocation-voids-nothing.md)
- [A restart was approved away from its validator](epochs-restart-approved-without-data-dir.md)
- [A restart named a height whose state nobody had](epochs-restart-at-height-without-state.md)
- [A restart dropped a saved height that both intact validators had signed](epochs-restart-drops-signed-height.md)
- [`change approve` ignored a running gateway's payments](epochs-restart-ignores-gateway-height.md)
- [`change apply` installed a superseded restart](epochs-restart-installs-superseded.md)
- [A validator of a discarded epoch halted the restarted ledger](epochs-restart-reuses-epoch-number.md)
- [A restart undid a verified revocation](epochs-restart-undoes-revocation.md)
- [A rotation destroyed another key](epochs-rotate-overwrites-other-key.md)
- [A rotation put a revoked key back in force](epochs-rotate-reinstates-revoked-key.md)
- [Clients kept calling a lost host](epochs-stale-address-after-recovery.md)
- [Voters accepted a seal that installs a retired key](epochs-voters-accept-retired-key.md)
- [Voters accepted a seal that removes too many validators](epochs-voters-accept-too-many-removals.md)
- [Cached addresses hid a profile's updated URLs](epochs6-cached-addresses-hide-updated-urls.md)
- [One refusing validator blocked a client that relied on published addresses](epochs6-one-refusing-validator-blocks-client.md)
- [A restart installed the key of a voided rotation](epochs6-restart-installs-voided-key.md)
- [A key replacement in a restart left the member's pending rotation valid](epochs6-restart-key-keeps-pending-rotation.md)
- [The fault test reported a false violation of P7](fault-test-omits-salt.md)
- [Faulty validators could misuse collectors and spared relays](faulty-collectors-and-relays.md)
- [A mirror named a payer for a debit without a grant](mirror-names-payer-without-grant.md)
- [Each page of a feed downloaded its whole batch again](feed-pages-reread-batch.md)
- [`transfer --key` skipped its check after an expired attempt](files-expired-key-skips-check.md)
- [A command marked its result as reported before it ended](files-interrupted-after-result.md)
- [A row with the rewritten reference of a keyed payment was paid](files-keyed-rewritten-reference.md)
- [A linked group kept only its first id](files-linked-row-id-ignored.md)
- [A timeout above 24.8 days caused a panic](files-long-timeout-panics.md)
- [Letters outside ASCII counted as punctuation](files-non-ascii-letters-ignored.md)
- [An id with other letters than ASCII ones was new after the upgrade](files-old-non-ascii-id-paid-again.md)
- [`open-account` advised a retry on any host](files-open-account-retry-other-host.md)
- [A row counted as paid because an equal row with another id was](files-other-id-counted-as-paid.md)
- [A repeated run paid a part without `--allow-partial`](files-partial-without-flag.md)
- [A reference was paid again after exponent notation had rounded it](files-reference-in-exponent-notation-pays-again.md)
- [A removed separator hid a paid reference](files-reference-punctuation.md)
- [A file of rejected rows missed a payment made during its run](files-rejected-file-misses-payment.md)
- [A repeated job issued a corrected row again](files-rejected-row-paid-twice.md)
- [`request --resubmit` called a paid transfer expired](files-resubmit-says-expired.md)
- [A retry did not report a concurrent payment](files-retry-hides-double-payment.md)
- [Rows above the header were skipped as titles](files-rows-above-header-dropped.md)
- [`--skip-paid` took a truncated search for absence](files-skip-paid-pays-again.md)
- [A later payment hid an interrupted `--repeat`](files-unnamed-repeat-hidden.md)
- [`transfer --key` skipped its check on a ledger from release 1](files-upgraded-ledger-skips-check.md)
- [Two UUIDv7 names were one run](files-uuid-run-names-collide.md)
- [A row that was corrected in the whole file was not compared with its run](files-whole-file-correction-not-compared.md)
- [`--skip-paid` counted a reference with another sign as paid](files10-skip-ignores-signs.md)
- [`transfer --skip-paid` for a counted invoice took the next invoice's payment](files10-transfer-skip-takes-second-payment.md)
- [A counted invoice takes a second payment once its row has an id](files12-counted-invoice-with-id-takes-second-payment.md)
- [A monthly `transfer --skip-paid` returned the first month's payment for good](files12-recurring-transfer-skipped-forever.md)
- [A run that had skipped a row was refused after a spreadsheet saved its file](files12-resaved-run-refused-after-skip.md)
- [`--skip-paid` ignored the sign of a date in another notation](files12-rewritten-date-ignores-sign.md)
- [An invoice was paid again after a wrong code page](files2-code-page-pays-again.md)
- [A retry reported an earlier payment as concurrent](files2-false-concurrent-payment.md)
- [A Greek reference or id was paid again in upper case](files2-greek-upper-case-pays-again.md)
- [A title line was taken for a mistyped row](files2-title-line-refused.md)
- [A new id with an accent was refused](files4-accented-id-refused.md)
- [Two spellings of an id in flight were both paid](files4-concurrent-id-spellings-pay-twice.md)
- [A gateway's large files starved commands](files4-gateway-files-starve-commands.md)
- [A mistyped row above the header was dropped](files4-mistyped-row-above-header-dropped.md)
- [A command reported a refusal and still paid](files4-old-validators-paid-but-exit-2.md)
- [A retyped id of mixed case was paid again](files4-retyped-mixed-case-id-pays-again.md)
- [`--skip-paid` dropped the next long invoice number](files4-skip-paid-drops-next-long-invoice.md)
- [Unrelated gateway runs starved a large linked group](files6-large-linked-group-starved.md)
- [A timestamp with rewritten seconds was paid again](files6-rewritten-time-paid-twice.md)
- [A rounded reference was paid again after a keyed payment](files6-rounded-reference-after-transfer.md)
- [After one `transfer --skip-paid`, the other rows of that request were paid again](files6-second-skip-pays-twice.md)
- [`--skip-paid` dropped `GEN Feb 2027` after `GEN Jan 2027`](files6-skip-paid-drops-month-words.md)
- [The retry of an unpaid `transfer` returned an older payment](files6-skip-paid-returns-older-transfer.md)
- [A misread id is paid again in another case, or from a later linked row](files7-misread-id-in-another-case.md)
- [The first file of a member that had only received was refused after pruning](files7-receiving-member-refused-after-pruning.md)
- [The next reference of a series was refused](files7-recurring-references-refused.md)
- [A short row above the header was dropped](files7-short-row-above-header-dropped.md)
- [A month was paid again after a spreadsheet had abbreviated it](files8-abbreviated-month-paid-twice.md)
- [An upgrade gave a damaged payment index new checksums](files8-index-rewrite-hides-damage.md)
- [A repeated `transfer --key --skip-paid` paid](files8-keyed-skip-repeated-pays.md)
- [A large linked group and a gateway's row with one of its ids were both paid](files8-large-group-id-paid-twice.md)
- [The retry of a killed run listed funded rows as rejected](files8-retry-predicts-false-rejections.md)
- [Timestamps of one minute made a check quadratic](files8-same-minute-references-stall-runs.md)
- [After an outage, `transfer --skip-paid` returned an older payment](files8-skip-paid-after-outage.md)
- [`--skip-paid` took `aFRR- 2027-01` for the paid `aFRR+ 2027-01`](files8-skip-paid-drops-other-sign.md)
- [`--skip-paid` counted one payment for a new invoice in every run](files8-skip-paid-reuses-one-payment.md)
- [Payments that an earlier build adds to an upgraded index lack fingerprints](files9-index-shared-with-earlier-build.md)
- [A refused `transfer --skip-paid` advised `--skip-paid`](files9-refused-skip-advises-skip.md)
- [References that shared the fingerprint of a month made a check quadratic](files9-shared-fingerprint-stalls-runs.md)
- [A feed of kept heights waited for a discarded height](final13-feed-of-kept-heights-times-out.md)
- [A gateway's CSV statement had rows of two histories](final13-gateway-csv-mixes-histories.md)
- [A gateway that was paused during a restart paid a key twice](final13-paused-gateway-pays-key-twice.md)
- [`--skip-paid` refused a date with an abbreviated month](final13-skip-paid-refuses-abbreviated-month.md)
- [The guide blamed validators for a restart that `audit --follow` reported](follower-across-a-restart.md)
- [A gateway that started on an idle ledger called a kept height discarded](gate6-idle-gateway-calls-kept-height-discarded.md)
- [`/ready` stayed 200 while a full call log refused every token](gate6-ready-with-full-call-log.md)
- [Two slow exports still delay others' balances and runs](gate6-slow-exports-still-stall-runs.md)
- [A list at a future height blocked every list of accounts](gateway-account-list-blocked.md)
- [No alert fired when the call log refused one token](gateway-call-log-has-no-alert.md)
- [The call log lacked the result of a caller that left](gateway-call-log-lacks-result.md)
- [A confirmation that a key is unpaid could miss the newest height](gateway-confirmation-misses-height.md)
- [A tokens file that was cut short lifted limits](gateway-cut-tokens-file-lifts-limits.md)
- [A new daily limit ignored the day's earlier payments](gateway-daily-limit-omits-earlier-payments.md)
- [A token with a daily limit starved on the slower gateway](gateway-daily-limit-starves-gateway.md)
- [A restored or damaged key cache paid keys again](gateway-damaged-cache-pays-twice.md)
- [An empty file in the key cache stopped every start](gateway-empty-cache-file-stops-gateway.md)
- [Another token's UUID with another body was paid after its 409](gateway-foreign-uuid-paid-after-409.md)
- [Two spellings of one key were two payments](gateway-key-spelling-pays-twice.md)
- [An old UUIDv7 without hyphens was paid again beside the data of release 1](gateway-old-uuid-of-release-1-pays-twice.md)
- [A paid call got 503 `overloaded`](gateway-overloaded-after-payment.md)
- [A paid key got 403 after its token was restricted](gateway-paid-key-gets-403.md)
- [A paying token could fill the call log for all tokens](gateway-paying-token-fills-call-log.md)
- [A UUIDv7 that was dated ahead was paid again after pruning](gateway-postdated-key-pays-twice.md)
- [A read-only token could fill the call log](gateway-read-only-token-fills-call-log.md)
- [A gateway with a hung disk stayed ready](gateway-ready-with-hung-disk.md)
- [A call executed after its 403](gateway-refused-call-executes.md)
- [A damaged journal of release 1 could still pay a key again](gateway-release-1-journal-loses-keys.md)
- [A retry could overtake a request of release 1](gateway-retry-overtakes-release-1.md)
- [`POST /v1/runs` paid an id again under another reference](gateway-run-records-no-id.md)
- [`POST /v1/runs` had a comparison of its own](gateway-run-repays-normalized-reference.md)
- [A small run waited behind all dry runs of another token](gateway-run-waits-behind-dry-runs.md)
- [Waiting runs exhausted the gateway's memory](gateway-runs-exhaust-memory.md)
- [A gateway that started during a halt called a kept height discarded](gateway-start-in-halt-calls-kept-height-discarded.md)
- [A gateway that started during a halt left a discarded height in its profile](gateway-start-in-halt-stores-discarded-height.md)
- [A gateway went on with a search whose call had timed out](gateway-timed-out-search-continues.md)
- [Concurrent runs were dropped once `wait_ms` had passed](gateway2-concurrent-runs-dropped.md)
- [A UUID's URN paid twice, and two quoted keys count as one](gateway2-key-spellings.md)
- [The last contributor to genesis can choose the first leaders](genesis-last-contributor-chooses-leaders.md)
- [One member's address kept every other validator from starting](guards-advertised-address-stops-every-restart.md)
- [A public history path revealed transfers](guards-public-history-path-reveals-transfers.md)
- [`history verify` accepted batches that validators refuse](history-verify-ignores-row-guards.md)
- [An interrupted `init` refused its repeat](init-interrupted-refuses-repeat.md)
- [Junk provers made honest validators complain of an honest leader](junk-provers-cause-complaints.md)
- [A quorum's pending rotation undid a revocation](keys-quorum-rotation-survives-revocation.md)
- [A slightly fast clock gave a false `no_quorum`](keys2-fast-clock-false-no-quorum.md)
- [A rotation installed a pending key that was stolen](keys2-rotation-installs-stolen-pending-key.md)
- [A key file with a discarded sequence number survives a later key change](keys9-discarded-sequence-keeps-key-file-valid.md)
- [An outdated validator made `--replace-key` refuse a valid file](keys9-outdated-voter-voids-new-key-file.md)
- [A restart's key did not void another key file of the same halt](keys9-restart-voids-no-key-file-of-its-halt.md)
- [Load during a large genesis proof stalled validators and exhausted memory](large-genesis-under-load.md)
- [A few small requests starved a large one](large-request-starved.md)
- [A slow validator made a listing refresh the epochs after every page](last12-slow-majority-refreshes-every-page.md)
- [An empty directory at `archive_dir` hides the archives from a restart](last12-start-recreates-absent-archive-directory.md)
- [A statement of kept heights failed after a restart](last12-statement-of-kept-heights-fails.md)
- [A command that started before a restarted ledger waited for a discarded height](late-restart-blocks-command.md)
- [A running validator did not restore a deleted `history/`](late8-running-validator-never-restores-history-directory.md)
- [A light member waits for one request of each heavy member](light-member-behind-equal-requests.md)
- [A closed data directory stayed locked](lock-inherited-by-child.md)
- [A new leader proposed in a round that already had votes](new-leader-round-already-voted.md)
- [A new leader was silent while it caught up](new-leader-silent-while-catching-up.md)
- [Attestations excluded the repair of quotas](attestation-excludes-repairs.md)
- [Catching up overdrew the nearest peer's budget](catch-up-overdraws-nearest-peer.md)
- [Delays that remain, and the attempts at them](open-delays.md)
- [A repeated contribution replaced an admin key that was offline](operator-contribute-replaces-offline-admin-key.md)
- [A refused `change approve` stopped its validator from voting](operator-failed-approve-stops-voting.md)
- [A restored validator did not find peers that had moved](operator-lost-disk-after-peers-moved.md)
- [A proposer could replace a new member's keys unseen](operator-proposer-swaps-new-member-keys.md)
- [`status --all` failed until a new member's validator had started](operator-status-all-fails-after-join.md)
- [One switch of circuit in seven ended aggregation](operator-switch-circuit-ends-aggregation.md)
- [A restart was approved below the height of a running peer](operator3-approve-ignores-running-peer.md)
- [An offline rotation left the retired key in its `--key-file`](operator3-key-file-rotation-never-installed.md)
- [A repeated rotation failed and left the key in force in a side file](operator3-repeated-rotation-fails-with-key-set-aside.md)
- [A restart replaced a saved height with a losing branch](operator3-restart-replaces-verified-height.md)
- [An archive's heights that a restart had certified counted as discarded](ops5-export-omits-heights-certified-by-restart.md)
- [A gateway reported a height as discarded that a restart had kept](ops5-gateway-calls-kept-height-discarded.md)
- [A gateway wrote a discarded height back to its profile](ops5-gateway-restores-discarded-height.md)
- [A member that joined later could not generate its key for a restart](ops5-joined-member-cannot-replace-key-for-restart.md)
- [Scheduled archiving gave a wiped validator a discarded seal](ops8-archiver-adopts-discarded-seal.md)
- [A restart that discarded a seal erased the pruned payments of every host](ops8-discarded-seal-erases-pruned-payments.md)
- [Validators without their data made a host erase its payments](ops8-empty-validators-erase-key-cache.md)
- [`feed --follow` skipped transfers after a restart that discarded heights](ops8-feed-follow-skips-after-restart.md)
- [A gateway of the preview refused every new key after pruning and an upgrade](ops8-pruned-preview-gateway-refuses-new-keys.md)
- [A gateway reported a discarded payment of release 1 as applied](ops8-release-1-gateway-reports-discarded-payment.md)
- [`submit` counted release 1's discarded rows as paid](ops8-release-1-journal-counts-discarded-rows.md)
- [A restart discarded archived heights without consent](ops8-restart-ignores-own-archives.md)
- [A gateway that is cut off during a restart pays a key twice](pause14-isolated-gateway-pays-key-twice.md)
- [Three kinds of id were misjudged](payments5-id-spellings-misjudged.md)
- [A quoted, mistyped row above the header was dropped](payments5-quoted-row-above-header-dropped.md)
- [A correction in the whole file was still paid twice](payments5-whole-file-correction-pays-twice.md)
- [One caller's queries excluded others from the peer port](peer-port-queries-exclude-peers.md)
- [A prune broke a running validator of release 2](prune-beside-earlier-release.md)
- [A prune made a read without a start fail](prune-overtakes-read-without-start.md)
- [Complete archives were refused in three cases](reads-archive-reads-refused.md)
- [A statement that started after the archives had a wrong opening balance](reads-archive-statement-after-end.md)
- [`audit --follow` called an honest validator a liar](reads-audit-follow-false-header.md)
- [All balances were unreadable once accounts exceeded the quotas of genesis](reads-balances-after-quota-increase.md)
- [After `feed --follow`, a later command read an older state](reads-feed-follow-height.md)
- [After a time repair, a running gateway gave a past balance that later changed](reads-gateway-figure-after-time-repair.md)
- [A restarted gateway returned an older balance](reads-gateway-height-after-restart.md)
- [`history verify` accepted a key that paid twice](reads-history-verify-repeated-key.md)
- [A quorum's forged receipt passed `verify --url`](reads-known-k20-forged-receipt.md)
- [Incomplete results had the exit code 0](reads-known-k23-incomplete-exit-0.md)
- [A leader with a slow clock backdated every transfer](reads-known-k44-backdated-transfer.md)
- [Three documented refusals of reads were missing](reads-missing-refusals.md)
- [After pruning, a second change of a quota made past balances unreadable](reads-past-balances-after-quota-change.md)
- [Reads waited for a dead own validator, and then omitted kept history](reads-pruned-reads-own-validator-down.md)
- [A search missed a number that was sent as text](reads-search-misses-numeric-text.md)
- [After pruning, a cut-off validator delayed reads with a proof](reads2-cut-off-validator-delays-pruned-reads.md)
- [A balance proof of the genesis state needed a token for its path](reads2-genesis-state-proof-refused.md)
- [Junk tokens gave members' new tokens 429 behind a proxy](reads2-invalid-tokens-drain-rate-limit.md)
- [One stopped validator made every read without a start fail](reads2-other-validator-down-fails-reads.md)
- [A gateway's cached result did not reach its profile](reads6-cached-result-not-in-profile.md)
- [`--replace-key` accepted a voided key file when clocks differed](reads6-time-repair-installs-voided-key.md)
- [A recovered validator recovered again after a missed seal](record-intact-validator-recovers-again-and-halts.md)
- [A long pause multiplied the leader timeout](record-pause-inflates-leader-timeout.md)
- [One stale peer made a validator with a valid key exit with code 2](record-stale-peer-makes-validator-exit-2.md)
- [After an outage, the leader kept proposing a batch that was too old](record-stale-proposal-after-outage.md)
- [A wiped validator served no reads while one of its three peers lied](recovery-with-one-liar.md)
- [A refused update deleted a backup's restart](refused-backup-update-removes-restart.md)
- [Files above a restart of release 2 stayed in use](release-2-restart-leaves-files.md)
- [A voting log of release 2 names no validator](release-2-voting-log-has-no-owner.md)
- [A proof that was made again after a key rotation was not served](remade-proof-is-not-served.md)
- [One change could remove every validator that held the last heights](removal-of-a-quorum-strands-heights.md)
- [The approver of an abandoned restart did not vote until the next seal](restart-abandoned-approver-never-votes.md)
- [A member cannot approve a restart that discards the rotation of its admin key](restart-discards-admin-key-rotation.md)
- [A proposer's false header halted the restarted ledger](restart-false-header-halts-again.md)
- [A host that was restored from an image voted twice after a restart](restart-image-approves-twice.md)
- [A member approved a restart with a validator key that its host lacks](restart-installs-key-that-host-lacks.md)
- [A restart lost a height that only a non-approver held](restart-loses-height-of-non-approver.md)
- [A member without its validator key could not take part in a restart](restart-needs-validator-key.md)
- [A restart lost heights that only a later member held](restart-omits-later-member.md)
- [Approving two restarts signed two headers of one height](restart-signs-two-headers.md)
- [A validator that left a superseded restart logged a fatal error](restart-superseded-logs-fatal-error.md)
- [Commands failed without a cause while a restarted ledger waited](restart-wait-fails-commands.md)
- [A restarted ledger finalized no height, and early payments failed](restart-without-first-height.md)
- [An absent `archive_dir` counted as empty in a restart](restart10-absent-archive-directory-passes-restart.md)
- [`feed --follow` reported an outage after a restart that discarded a seal](restart10-feed-misses-restart-that-discards-seal.md)
- [The first keyed payment after a restart that discarded two seals timed out](restart10-first-payment-waits-after-discarded-seals.md)
- [A rotation by root left a lock file that blocked the owner's rotations](restart10-root-rotation-leaves-unusable-lock.md)
- [A search or statement joined pages from before and after a restart](restart10-search-and-statement-mix-histories.md)
- [A second proposal cancelled the archive evidence of a member that refused the first](restart10-second-proposal-skips-archive-consent.md)
- [An approver voted in the ended epoch once its volume was back](restart2-approver-votes-with-remounted-volume.md)
- [A copied verified height was lowered to an earlier restart](restart2-copied-height-is-lowered.md)
- [A replaced host approved a restart a second time](restart2-lost-host-approves-again.md)
- [A second restart of one epoch discarded the first without consent](restart2-second-restart-needs-no-consent.md)
- [A payment command waited for a discarded height](restart4-early-submit-waits-for-discarded-height.md)
- [Gaps in the wait for absent validators](restart4-unconfirmed-restart.md)
- [A backup from the wait of a superseded restart was unusable](restart5-backup-during-wait-becomes-unusable.md)
- [A member without its host and validator key could not approve a restart](restart5-lost-host-cannot-use-replace-key.md)
- [One member's consent published an unconfirmed restart](restart5-one-waiver-publishes-unconfirmed-restart.md)
- [A used permit counted as an intact record in a second restart](restart5-used-permit-counts-as-intact-in-second-restart.md)
- [Retired keys redirected a client's confirmations](retired-keys-redirect-confirmations.md)
- [A client accepted the signatures of retired keys](retired-keys-sign-for-stale-client.md)
- [A read with a revoked key failed only at its timeout](revoked-key-read-waits-for-timeout.md)
- [A lost key's replacement was unreadable if root ran `rotate-key`](rotation-by-root-of-a-lost-key.md)
- [A row in flight in `submit` and under a key was paid twice](row-in-flight-in-two-lanes.md)
- [A test of the client raced with its route](silent-validator-test-race.md)
- [A failed update invalidated a good backup](storage-failed-update-records-lost-heights.md)
- [A history that had lost its end passed for a shorter one](storage-lost-history-tail-unnoticed.md)
- [A damaged active segment shortened backups and exports](storage2-damaged-active-segment-shortens-backup.md)
- [One member's import made another's validator unready](storage2-import-makes-peer-unready.md)
- [A pruned validator did not resume after its repair](storage2-pruned-scattered-damage-halts.md)
- [A restart from one pruned backup left the other validators unready](storage2-restart-from-one-pruned-backup-never-ready.md)
- [A second restart at one height blocked the archives](storage2-second-restart-blocks-archives.md)
- [A damaged active segment shortened the update of a backup](storage4-damaged-active-segment-shortens-update.md)
- [After a long hang of its disk, a validator banned honest peers](storage4-hung-disk-backlog-bans-peers.md)
- [A backup without an aggregate passed](store-backup-without-aggregate-ends-audits.md)
- [A damaged aggregate was never repaired](store-damaged-aggregate-never-repaired.md)
- [A damaged newest batch blocked every offline command](store-damaged-top-batch-blocks-backup.md)
- [A failed `change apply` used up the empty voting record](store-failed-apply-uses-up-voting-record.md)
- [Another ledger's data directory gave exit code 1](store-foreign-data-dir-exit-code.md)
- [A validator voted from another validator's record](store-foreign-voting-record-forks.md)
- [A hung disk queued every later height in memory](store-hung-disk-queues-without-bound.md)
- [Pruning needed free space](store-prune-fails-on-full-disk.md)
- [Pruning passed heights that no archive held](store-prune-skips-unarchived-gap.md)
- [Scattered damage halted the ledger with stale reads](store-scattered-damage-halts-with-stale-reads.md)
- [The voting log grew across starts](store-voting-log-grows-across-restarts.md)
- [A damaged batch at the aggregate's height blocks state sync](store11-damaged-aggregate-batch-blocks-state-sync.md)
- [A validator exits if a deleted active segment fills before the scan](store11-deleted-active-segment-stops-validator.md)
- [A restart does not void a key file from after its proposal](store11-key-file-after-proposal-stays-valid.md)
- [A deleted `history/` stopped a validator that had a sealed segment](store9-deleted-history-directory-stops-validator.md)
- [Other users of a snapshot still needed the batch at its height](store9-snapshot-without-its-batch.md)
- [A repeated `transfer --skip-paid` paid again](transfer-skip-paid-twice-pays-again.md)
- [One 500 under power loss was not reproduced](validator-500-under-power-loss.md)
- [A row that was added to an earlier release's run was paid again](files-added-row-in-an-earlier-run.md)
- [A ledger with few provers stalled after a change of leader, and tolerated censorship](protocol-few-provers.md)
- [An archivist claimed archives that it had not verified](archivist-claims-unverified-files.md)
- [A change could release the only archivists that held the history](released-archivist-held-the-only-copy.md)
- [A wiped validator pruned the heights that it was still fetching](attested-pruning-ends-backfill.md)
- [A mirror ignored `--max-history-days`](mirror-never-prunes.md)
- [A resumed `history verify` accepted what a whole run rejects](resumed-replay-accepts-more.md)
- [A validator without `/proc/meminfo` only voted](validator-unknown-memory-size.md)
- [A validator gave up proving when it started again in its process](memory-limit-counts-retained-memory.md)
- [A command could abort after its result](command-aborts-at-exit.md)
- [A prover's warm-up mapped three quarters of the machine's memory](prefault-without-limit.md)
- [SIGTERM during a start ended a validator without an exit code](sigterm-during-start.md)
- [A backup's update accepted or worsened damage in its own log](backup-accepts-damaged-own-log.md)
- [Backups were accepted without the own log of pruned heights](backup-accepts-incomplete-own-log.md)
- [A busy leader takes its own delay for a lossy link](catchup-busy-leader-resigns-in-link-check.md)
- [A lagging validator fetches heights slower than the peak load adds them](catchup-history-budget-below-peak-rate.md)
- [A validator that is behind complains of an honest leader](catchup-lagging-validator-replaces-leader.md)
- [A lagging validator floods its peers with pulls of proofs](catchup-proof-pulls-pause-links.md)
- [A second state sync can fetch the whole history](catchup-second-sync-replays-all-history.md)
- [A voter exceeds its stated 500 MiB](catchup-voter-memory-is-allocator-slack.md)
- [After a disaster recovery, a batcher kept paying and called each receipt a fork](clients-batcher-reports-fork-after-restart.md)
- [A file was partly paid if a payee took no deposits](clients-file-prediction-ignores-closed-payee.md)
- [A line break in a header cell shifted the columns](clients-header-line-break-shifts-columns.md)
- [An owner's feed omitted a failed debit under its grant](clients-owner-feed-omits-denied-debit.md)
- [A file of rejected rows changed a reference](clients-rejected-file-changes-reference.md)
- [After a time repair, reports dated payments in the future](clients-report-time-ahead-after-repair.md)
- [After pruning, the status page downloaded no CSV statement](clients-status-page-csv-fails-after-pruning.md)
- [After a time repair, a paid file was paid again](clients-time-repair-ends-amount-window.md)
- [A truncated id paid its row twice](clients-truncated-id-pays-row-twice.md)
- [Commands panicked when they printed a path that is not UTF-8](commands-panic-on-non-utf8-path.md)
- [A validator that caught up across a seal was banned for a valid request](core-lagging-validator-banned-after-seal.md)
- [The next leader reported a stall for requests that had expired in its queue](core-next-leader-keeps-expired-queue.md)
- [An outage of the aggregating validators slows ordering after it](core-outage-throttles-ordering.md)
- [Without a quorum, a state sync ended a validator's reads](core-state-sync-stops-reads-without-quorum.md)
- [`/v1/runs` reported ids as paid that it had never paid](files-gateway-run-ignores-changed-ids.md)
- [One name paid once at `/v1/runs`, and again with `submit`](files-gateway-run-repaid-by-submit.md)
- [The rerun of an applied `grant renew --key` failed once the grant had changed](files-keyed-grant-retry-fails.md)
- [`transfer` paid, and then reported that nothing was paid](files-paid-transfer-reported-unpaid.md)
- [A read sent thousands of calls a second to validators that had pruned](files-pruned-read-floods-validators.md)
- [A read-only profile forgot its commands](files-read-only-profile-forgets-commands.md)
- [A file of rejected rows paid a corrected row that it had already paid](files-rejected-file-skips-own-rows.md)
- [A run of release 1 paid its first rows again on another host](files-release-1-run-repaid-on-other-host.md)
- [`--repeat` paid an id again that format 4 had recorded](files-repeat-pays-old-id.md)
- [`repeat` paid an id again that was in pruned history](files-repeat-pays-pruned-id.md)
- [A retry that forgot its chosen key paid again](files-retry-without-chosen-key.md)
- [A check missed a payment that `/v1/transfers` had finished](files-stale-check-repays-program.md)
- [A removed member read all members' transfers](guards-expelled-member-reads-everything.md)
- [A limited token saw other grants in `next_cursor`](guards-grant-cursor-reveals-other-accounts.md)
- [Waiting grant queries exhausted a validator's memory](guards-grant-queries-exhaust-memory.md)
- [During an outage, a 503 had no retry delay](guards-outage-503-lacks-retry-delay.md)
- [Bodies of waiting reads exhausted a gateway's memory](guards-read-bodies-exhaust-gateway-memory.md)
- [A leaked token paid after its file was replaced](guards-replaced-token-file-still-pays.md)
- [A waiting read outlived its token](guards-revoked-token-reads-later-transfers.md)
- [A delayed copy of a call paid after its 403](known-k02-delayed-copy-pays-after-403.md)
- [A key paid after its 409 `deadline_passed`](known-k03-key-pays-after-deadline-passed.md)
- [`--skip-paid` counted an unpaid row as paid if `id` only numbered the rows](known-k04-row-number-counts-as-paid.md)
- [A file paid an invoice that its creditor had debited](known-k07-invoice-paid-after-direct-debit.md)
- [A retry of `open-account` on another host opened a second account](known-k08-open-account-retry-on-other-host.md)
- [A feed and a receipt showed a lock that secured nothing](known-k09-void-lock-in-feed.md)
- [A dry run ignored deadlines and a token's limits](known-k10-dry-run-ignores-limits.md)
- [Archivists claimed archives that had become corrupt](known-k11-archivist-claims-damaged-archive.md)
- [A thief's lock took deposits after `revoke-key`](known-k15-lock-outlasts-revocation.md)
- [A restart revived an ended mandate](known-k94-restart-revives-ended-grant.md)
- [With a partial profile, one slow validator made a gateway deny a paid key](known-k95-partial-profile-stale-answers.md)
- [One member could launch the ledger on rules version 1](known-k97-one-member-selects-rules-1.md)
- [A mirror on loopback needed no token](known-k98-mirror-needs-no-token.md)
- [A blocked call log hung the whole gateway](leads-blocked-call-log-hangs-gateway.md)
- [A repeated command reported a missed deadline, and the first attempt then paid](leads-deadline-passed-then-paid.md)
- [The reference `4711.00` was paid by a key and again by a row](leads-decimal-reference-paid-twice.md)
- [A read-only token's dry run wrote to the ledger, and aborted another name's payment](leads-dry-run-aborts-other-token-call.md)
- [Exports and backups went to the mount point of an absent volume](leads-export-to-absent-volume.md)
- [Behind HAProxy, a call's only attempt got 401 and was paid](leads-haproxy-401-after-payment.md)
- [Any validator could confirm the epoch in another's name](leads-other-server-confirms-epoch.md)
- [One token's waiting reads stopped all payments](leads-read-only-token-blocks-payments.md)
- [A gateway under the supplied unit forgot new addresses](leads-service-gateway-forgets-addresses.md)
- [`submit --repeat` paid the applied rows of a report again](leads-submit-pays-report-again.md)
- [A new UUIDv7 key skipped the check of pruned payments](leads-uuid-key-skips-pruned-check.md)
- [`transfer` called a gateway's paid key "used for other operations"](leads-zero-leg-retry-conflicts.md)
- [A new client refused every grant after a change of rules](library-new-client-refuses-valid-grant.md)
- [`find_payments` answered below the verified height](library-payment-search-goes-back.md)
- [`QueueTimeout` came after 35 s instead of 5 s](library-queue-timeout-comes-late.md)
- [Revoking one member's key stopped the others that shared its client](library-revoked-key-stops-other-member.md)
- [After `Unknown`, a batcher's caller got other callers' results](library-unknown-returns-other-calls-results.md)
- [The time to check a file followed the member's earlier payments](limits-file-check-follows-history.md)
- [One member's lane reads stopped the other gateways](limits-lane-reads-stop-payments.md)
- [Legs of 0 bypassed the limit on a call's transfers](limits-zero-legs-exceed-gateway-memory.md)
- [One token's late bid made another's call miss its deadline](market-deadline-expires-other-call.md)
- [A fast clock omitted live grants](market-fast-clock-omits-live-grants.md)
- [A grant on a new account got 422](market-grant-on-new-account-gets-422.md)
- [HAProxy answered small calls with 502 after a gateway's crash](market-haproxy-does-not-repeat-calls.md)
- [The feed of a past period needed a quorum](market-past-reads-need-quorum.md)
- [A gateway that refused every new key was ready](market-ready-gateway-refuses-every-key.md)
- [The reference "0" was lost, and a search for it found other transfers](market-reference-zero-is-lost.md)
- [A refused call paid in its name's namespace](market-refused-call-pays-in-namespace.md)
- [A lock was created after its 403](market-refused-grant-executes.md)
- [A renewal locked released collateral again](market-renewal-relocks-released-account.md)
- [A restart discarded a gateway's payments without consent](ops-approve-misses-service-gateway-height.md)
- [A gateway exceeded a daily limit after a time repair](ops-daily-limit-exceeded-after-time-repair.md)
- [The retry of a saved grant conflicted after a time repair](ops-grant-retry-conflicts-after-time-repair.md)
- [A validator on an earlier release failed its member's searches](ops-late-validator-refuses-search.md)
- [A member that joined a pruned ledger got 410 for a search without a match](ops-new-member-search-gets-410.md)
- [A cut-off validator served discarded history, and `submit` paid twice](ops-own-validator-on-discarded-timeline.md)
- [A file of rejected rows paid twice after a restart](ops-rejected-file-pays-twice-after-restart.md)
- [A repeated key paid another member after a restart](ops-repeated-key-pays-stranger-after-restart.md)
- [`revoke-key` did not list a thief's locks](ops-revoke-key-lists-no-grants.md)
- [A blocked standard error hung a mirror](public-blocked-stderr-hangs-mirror.md)
- [The quorum margin ignored provers](public-margin-ignores-provers.md)
- [A mirror counted a truncated archive as complete](public-mirror-counts-truncated-archive.md)
- [A mirror that was set up after one key rotation stopped at the next](public-mirror-misses-key-rotation.md)
- [A bind-mounted tokens file hid a revocation](public-mounted-tokens-file-misses-revocation.md)
- [A prover exceeds the memory limit under which it chose to prove](public-prover-exceeds-memory-limit.md)
- [A proxy password with a slash appeared in errors](public-proxy-password-in-errors.md)
- [A command of root split a profile's verified height](public-root-command-splits-verified-height.md)
- [Rotating the call log lost lines](public-rotated-call-log-loses-lines.md)
- [A slow download ended a mirror after a restart](reads-download-ends-mirror-after-recovery.md)
- [One false 410 turned off a feed's proof](reads-false-410-disables-feed-proof.md)
- [A filtered search reported no match although pruned heights held one](reads-filtered-search-hides-pruned-match.md)
- [Two honest validators cut a statement into different pages](reads-honest-statement-pages-disagree.md)
- [A mirror never repaired a batch that the validators had pruned](reads-mirror-never-repairs-pruned-height.md)
- [A member's pruned feed could not be read from a time](reads-own-feed-by-time-gets-410.md)
- [A period listed transfers after its end](reads-period-includes-later-transfers.md)
- [After pruning, rejected transfers counted against the daily limit](record-daily-limit-counts-pruned-rejections.md)
- [After midnight, a call under a daily limit executed long after `--expiry`](record-expiry-ignored-after-midnight.md)
- [A partitioned mirror stayed ready](record-partitioned-mirror-stays-ready.md)
- [A file of rejected rows was refused if two rows had one reference and the same accounts](runs-equal-rejected-rows-share-an-id.md)
- [A running validator never wrote a corrupt `retention` again](store-corrupt-retention-never-repaired.md)
- [A running validator never created a deleted `index/` again](store-deleted-index-never-rebuilt.md)
- [A failed update replaced a backup's only usable aggregate](store-failed-update-discards-usable-aggregate.md)
- [`history refill` exited with 0 and added nothing during a recovery](store-refill-exits-0-during-recovery.md)
- [`history refill` asked for heights that its archive held](store-refill-refuses-sufficient-archive.md)
- [`backup verify` accepted a corrupt own log after a failed update](store-verify-skips-own-log-after-failed-update.md)
- [A checkpoint let `--repeat` pay a pruned id again](suspect-checkpoint-lets-repeat-pay-id.md)
- [A feed overstated a lock's expiry after a time repair](suspect-feed-overstates-lock-expiry.md)
- [A frozen member's dry run said that its payment would apply](suspect-frozen-dry-run-would-apply.md)
- [A run was paid again while another command repaired the index](suspect-index-repair-repays-run.md)
- [A restart kept a revocation, but revived the thief's grant](suspect-restart-revives-revoked-keys-grant.md)
- [A retry got 403 from an older refusal, and the attempt between them paid](suspect-retry-joins-saved-refusal.md)
- [A disk fault of seconds removed intact pages from the own log](suspect-transient-fault-drops-own-log.md)
- [A file that was cut inside its last payee paid another account](suspect-truncated-payee-is-paid.md)
- [Without a trailing slash, an export still accepted an absent volume](tclients-absent-volume-without-slash.md)
- [An accepted loss outlived the refill that ended it](tclients-accepted-loss-outlives-refill.md)
- [`restore` accepted a backup of format 5 that had lost its own log](tclients-restore-accepts-old-backup-without-own-log.md)
- [A restored validator accepted an absent volume again](tclients-restore-forgets-used-volumes.md)
- [An upgraded index let a run pay a pruned call's key again](tcore-migrated-index-repays-pruned-name.md)
- [An earlier release's file of rejected rows is refused on a ledger that was once restarted](tcore-old-rejected-file-refused-after-restart.md)
- [A generated run name in quotes paid its run again](tcore-quoted-generated-name-pays-again.md)
- [The rerun of a renewal said that it had created an unrelated lock](tcore-renewal-rerun-blames-other-grant.md)
- [A name that `submit` had paid got `deadline_passed`](tcore-run-name-paid-but-deadline-passed.md)
- [An upgraded gateway reported a paid key as `invalid`](tcore-upgraded-gateway-calls-paid-key-invalid.md)
- [A seal that an earlier restart had discarded blocked a time repair](tops-discarded-seal-blocks-time-repair.md)
- [`--gateway-state` hid the supplied unit's state](tops-gateway-state-hides-service-state.md)
- [A kept seal from a wrong clock blocked rotations for a year](tops-kept-seal-blocks-rotation.md)
- [Only one member refused to reuse a discarded index](tops-other-proposer-reuses-index.md)
- [A pending call to a retired account stopped a gateway on circuit 1](tops-pending-call-stops-gateway.md)
- [An opening that waited through a restart got a retired number](tops-pending-opening-gets-retired-account.md)
- [A repeated admission installed a revoked key](tops-readmission-installs-revoked-key.md)
- [A rejected lock took effect on an account that was opened later](tops-rejected-lock-takes-effect.md)
- [A repeated grant reached another member with the grantee's index](tops-repeated-grant-reaches-other-member.md)
- [Retired account numbers consumed a small quota](tops-retired-numbers-consume-quota.md)
- [Root or a read-only profile blocked the record of key changes](tops-root-owns-key-changes.md)
- [An approver protected only one account after an earlier range](tops-second-restart-overlaps-by-one.md)
- [A second restart gave an account's number to another member](tops-second-restart-reuses-account.md)
- [A time repair shortened existing locks](tops-time-repair-shortens-lock.md)
- [An index of format 3 or 4 lets a run pay a pruned transfer's key again](format-4-index-repays-pruned-key-as-name.md)
- [A gateway reports the name of a paid run as unpaid](gateway-reports-paid-run-name-as-unpaid.md)
- [A run of release 1 whose first request paid nothing is paid again on another host](release-1-run-with-rejected-first-request-repaid.md)
- [A repeat pays a later row again under a program's key](repeat-repays-later-row-under-program-key.md)
- [The retry of a saved file with ids gets 504 after pruning](saved-run-with-pruned-ids-gets-504.md)
- [A total row that also sums the account columns is paid](total-row-with-summed-accounts-is-paid.md)
- [`transfer --dry-run` predicts a payment that the command refuses](transfer-dry-run-skips-payment-check.md)
- [A batcher's accepted transfers waited 7 to 19 s under a sudden overload](accepted-transfers-wait-at-overload.md)
- [`balances` waited for one lagging validator after another](balances-waits-for-lagging-validators.md)
- [On circuit 1, a burst of 2 s takes over 5 s to drain](circuit-1-burst-drains-slowly.md)
- [A client lost a hedge delay at each faulty validator in a row](client-failover-is-serial.md)
- [A client returned again and again to a validator that could not serve it](client-returns-to-unusable-validator.md)
- [Without a quorum, a validator that was behind refused reads for good](core-behind-validator-stops-reads-without-quorum.md)
- [A dry run refused a transfer that a key pays](dry-run-refuses-payable-keyed-transfer.md)
- [The leader's fair queue served small requests in their order of arrival](fair-queue-serves-small-requests-in-arrival-order.md)
- [A faulty leader lowered the ordered height that a client's poll trusts](faulty-leader-lowers-ordered-height.md)
- [A file that was cut before `linked` paid one row of a group](file-cut-before-linked-pays-one-leg.md)
- [A gateway's dry run predicted the payment of a member that was absent from a restart](gateway-predicts-payment-of-absent-member.md)
- [On a ledger with one account, another member's grant on it is `applied`](grant-on-only-account-names-no-owner.md)
- [A retry without its key paid again after an equal call with another key](keyless-retry-repays-key-before-another.md)
- [On circuit 1, a paused gateway could pay a key again after a restart](known-k63-circuit-1-names-no-timeline.md)
- [A key that an absent member had revoked paid again after a restart](known-k65-absent-members-revocation.md)
- [A needed voter fetched one height per round trip, and an honest leader lost its term](needed-voter-fetches-one-height-per-round-trip.md)
- [An obsolete aggregation job ran to its end](obsolete-aggregation-is-not-cancelled.md)
- [The own validator could alter a statement, a past balance or a search](own-validator-alters-unproved-reads.md)
- [A payment that the own validator omitted was paid again](own-validator-omits-program-payment.md)
- [A peer's timeout certificate could have an honest leader banned](peer-timeout-certificate-bans-leader.md)
- [A host could not pay without its validator once a program's payment was pruned](pruned-program-payment-needs-own-validator.md)
- [The file of rejected rows made a truncated id strict](rejected-file-makes-truncated-id-strict.md)
- [After a restart, the approvers advised an index for a member that was never admitted](restart-advises-index-for-unadmitted-member.md)
- [`change history` listed an undone admission like a kept key change](restart-history-lists-undone-admission.md)
- [A retired range could block every later restart, or every opening](restart-range-refused-for-ever.md)
- [Repeating every key after a restart left a grant live that had been ended](restart-repeat-revives-ended-grant.md)
- [49 peers heard nothing from a running validator for 2.7 s](silent-running-validator.md)
- [A flood of single-transfer requests got neither a result nor a refusal](single-requests-overload-the-ledger.md)
- [`--skip-paid` paid a row again whose number had shifted](skip-paid-repays-shifted-row-number.md)
- [A slow prover got a batch although a fast one was about to finish](slow-prover-gets-small-batch.md)
- [A slower validator stopped yielding aggregation sooner](slow-validator-takes-more-aggregation.md)
- [Small batches hid a backlog after packet loss](small-batches-hide-backlog.md)
- [After a stall, a backlog of small requests may not drain](small-request-backlog-does-not-drain.md)
- [`submit` reported a row as unsent that an earlier attempt then paid](submit-reports-row-in-flight-as-refused.md)
- [Subtotals that summed the accounts were paid](subtotal-rows-with-summed-accounts-are-paid.md)
- [The test of vote traffic was loosened](vote-traffic-test-was-loosened.md)
- [With a third crashed, one seed's settled p99 exceeds 1.5 s](crashed-third-exceeds-settled-p99.md)
- [The own validator could invent an account's statement](late-own-validator-invents-account.md)
- [One silent witness added 2 s to every page](late-silent-witness-delays-every-page.md)
- [One faulty witness made a search of pruned heights run without end](late-witness-shortens-pruned-search-for-ever.md)
- [Under collusion, an honest leader outruns a slow voter that every quorum needs](leader-outruns-needed-voter.md)
- [Honest leaders lose their terms after a power loss of all validators](leaders-replaced-after-power-loss.md)
- [Validators pause honest links while wiped ones fetch old history](links-paused-during-backfill.md)
- [Repeating a creation that had renewed a mandate left it live](restart-repeat-of-renewal-revives-mandate.md)
- [Two sites that have adopted one label never part](sites-keep-a-shared-label.md)
- [An upgraded index trusts the member's validator for earlier keyed payments](upgraded-index-trusts-own-validator.md)
- [An abandoned restart raised every later range of retired accounts](abandoned-restart-raises-later-ranges.md)
- [The check of a repeated key read another token's discarded result](discarded-record-ignores-token-namespace.md)
- [A dry run predicted a repeat that the gateway then refused](dry-run-ignores-discarded-rejection.md)
- [An equal paid row hid a discarded rejection](equal-paid-row-hides-discarded-rejection.md)
- [Two equal payments hid all subtotals](equal-rows-hide-subtotals.md)
- [A validator that had fetched its batches reported too small an aggregation lag](fetched-batches-hide-aggregation-lag.md)
- [After a partition, the first state sync asked only the site that was cut off](first-state-sync-asks-only-the-cut-off-site.md)
- [The repeat of a held request got 503 `overloaded`, and then executed](held-request-gets-overloaded.md)
- [A trickled response extended any timeout by 70 s](known-k101-trickle-extends-timeout.md)
- [Without a witness, the own validator altered statements, searches and past balances](known-k13-own-validator-alters-unproved-reads.md)
- [`verify` passes an audit of a receipt whose operations it has not proved](known-k67-verify-passes-unproved-receipt.md)
- [A mirror and an audit missed keys that paid twice](known-k96-repeated-keys-unnoticed.md)
- [A mirror read its archives only at its start](leads-mirror-reads-archives-once.md)
- [`history verify` failed on separately named archives after a restart](leads-separate-archives-fail-after-restart.md)
- [A batcher that was idle during a restart paid on top of discarded results](library-idle-batcher-pays-after-restart.md)
- [A call without a key counted as keyed beside a keyed call](library-keyless-call-counts-as-keyed.md)
- [A look-up showed a run's number of rows to a token without its accounts](lookup-shows-row-count-of-other-run.md)
- [A mirror whose search for repeated keys failed reported none, and no failing task](mirror-hides-failing-key-search.md)
- [A seal of an earlier branch turned off the approvers' check of an index](old-seal-waives-index-check.md)
- [One validator could use up the leader's credits](one-validator-uses-up-credits.md)
- [With `--gateway-state`, an approval skipped the unreadable state of the supplied unit](operator-approve-skips-unreadable-gateway-state.md)
- [A prune wrote format 6 into the directory of a running 0.5.0](operator-prune-converts-earlier-data-dir.md)
- [The repeats after a restart paid a rejected transfer and its retry](operator-repeated-rejected-key-pays-twice.md)
- [After a restart, the retry of a saved opening opened the retired numbers](operator-saved-opening-refused-after-restart.md)
- [After a short outage, the own validator was asked alone for two minutes](outage-disables-witnesses.md)
- [A power loss dropped the call log's lines for paid calls](power-loss-drops-call-log-lines.md)
- [Once the heights of version 0.1.0 were pruned, a new host paid no file](pruned-release-1-heights-stop-files.md)
- [The search for replaced quotas gave up](reads-quota-search-gives-up.md)
- [A validator paused its honest relays just after a state sync](rebuilt-replica-pauses-relays.md)
- [The receipt of an end named a grant that it had not ended](receipt-names-other-ended-grant.md)
- [A repeated key revived a lock that the quorum had ended](repeated-key-undoes-quorums-end.md)
- [A repeated lock renewed its predecessor, whose repeated end then freed the collateral](repeated-lock-renews-its-predecessor.md)
- [Repeats revived every ended grant of rules version 2](repeated-version-2-grant-stays-live.md)
- [The repeat of a discarded rerun paid a row that it had reported as rejected](rerun-repeats-kept-rejection.md)
- [A resumed call in a token's namespace paid beside its retry](resumed-namespaced-key-pays-twice-after-discarding-restart.md)
- [A gateway resumed a file whose check a restart had discarded](resumed-run-pays-twice-after-discarding-restart.md)
- [A snapshot after a restart stopped its validator](snapshot-omits-unopened-count.md)
- [An archivist can claim archives that it lacks](storage-archivist-claims-absent-archives.md)
- [A validator that relies on archivists did not free a full disk](storage-attested-prune-waits-on-full-disk.md)
- [A backup exited with 0 without the heights that were pruned between two runs](storage-backup-skips-pruned-heights.md)
- [A step of all clocks pruned recent history](storage-clock-step-prunes-early.md)
- [A deleted file of evidence went unnoticed](storage-deleted-evidence-unnoticed.md)
- [A first archive that was deleted before the first manifest went unnoticed](storage-deleted-first-archive-unnoticed.md)
- [Look-ups stalled admission after a state sync and during a backfill](storage-lookup-stalls-admission.md)
- [A pruned mirror accepted archives that lacked its heights](storage-mirror-accepts-incomplete-archives.md)
- [A refill from an archive of discarded heights stopped the validator](storage-refill-of-discarded-heights-stops-validator.md)
- [A state sync of several passes postponed the next snapshot](storage-sync-postpones-snapshot.md)
- [A wiped validator took an absent volume for a new directory](storage-wiped-validator-forgets-volumes.md)
- [After a restart, a repeated file paid a rejected row beside its retry](submit-repeats-discarded-rejected-row.md)
- [A restart that repaired the time gave a repeated grant another id](time-repair-changes-repeated-grant-id.md)
- [One token's large calls got every other token's payments refused](token-fills-send-window.md)
- [A complete file that ended in `id` without a line ending was refused](unterminated-last-id-refuses-complete-file.md)
- [An index of 0.5.0 lost the mark of a truncated id](upgraded-index-lacks-truncated-id.md)
- [A wiped gateway answered 410 for 7 s after its validator was ready](wiped-gateway-answers-410-after-its-validator-is-ready.md)
- [A wiped validator that started before its clock was set pruned nothing for 65 days](wiped-validator-with-slow-boot-clock-never-prunes.md)
- [One faulty witness denied the history that only the own validator keeps](witness-denies-own-history.md)
- [A stopped validator delayed a new host's first check by its whole timeout](down-validator-delays-first-check-of-release-1.md)
- [The repeat of a `submit` without a name paid a discarded rejection](keyless-run-repeats-discarded-rejection.md)
- [The repeat of a call that a gateway had answered just before the outage was not checked](last-answered-call-escapes-repeat-check.md)
- [The repeat of a second lock renewed the first while that was in flight](pipelined-lock-renews-its-predecessor.md)
- [The repeat of a `submit` that had sent no row is not refused](repeat-pays-run-that-sent-no-row.md)
- [The repeat of `submit --skip-paid` pays a row that it had held for a debit](repeated-run-pays-row-held-for-a-debit.md)
