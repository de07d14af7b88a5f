# Limits of access control and audits that stay

| Limit | Why it stays | Marked test |
| --- | --- | --- |
| A member's access token reads all accounts, and cannot be revoked singly | Every member runs a validator, which has all accounts, so a narrower token protects nothing between members. For one program or person, a reader key is revocable, also during a call. Revoking single tokens needs a list on each of 400 validators, or a new kind of change. `rotate-key` revokes all of a member's | `members_token_reads_no_account_of_another_member` |
| A flood of connections, or of offers from over 64 address prefixes, delays a wiped validator whose peers have all moved and rotated their keys | [Offers now take turns](bugs/core5-moved-rotated-peers-unreachable.md). The validator knows no key by which to prefer one, and the listen queue is the kernel's. Current addresses in `peers` still work | `false_offers_of_many_prefixes_do_not_displace_a_valid_seal` |
| With under 10 members, the last contributor can choose the first leaders | Requiring commitments breaks every small launch script, for at most two faulty leaders, whom the timers replace | `last_of_seven_contributors_cannot_choose_the_first_leaders` |
| No voting rule enforces a batch's salt | The only party that could omit it is the leader, who can publish the batch itself. A longer salt needs a new circuit | `batch_without_its_salt_is_refused` |

## Leads of the reviews

| Lead | Result |
| --- | --- |
| `/v1/sync` answers before a validator is ready | No change: its caller verifies every batch |
| A submission registers a waiter before its signature is checked | No change: it holds one of `max_unverified_requests` meanwhile |
| An outsider could not get `operations_proved` | [Fixed](bugs/known-k67-verify-passes-unproved-receipt.md) |
| `history verify` failed on separately named archives after a restart | [Fixed](bugs/leads-separate-archives-fail-after-restart.md) |
| A mirror read its archives only at its start | [Fixed](bugs/leads-mirror-reads-archives-once.md) |
| A pruned mirror that replays from genesis refuses searches | Not reproduced. `mirror_prunes_old_heights_and_still_dumps_them` now searches after both kinds of replay |
| A mirror's statements take no dates | The manual no longer sends accountants there. `/v1/heights` gives the height of a time |
| The times of month-end reads at 100 million transfers | Not measured again |

The mirror's security scheme, its cursor beyond the ledger and its heartbeats, the dry run's references, the turns of account lists and the wait for a cut-off own validator were fixed earlier in this round.
