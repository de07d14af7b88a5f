# Limits of access control and audits that stay

The bug round examined these by reading. None was reproduced again, except the first and the last, and none is fixed.

| Limit | Why it stays |
| --- | --- |
| Two slow readers of the accounts delay a third export. `two_unread_exports_do_not_delay_a_third` shows it | Each export holds its own 10 bytes per account. Sharing them works only at one height. Spooling them to disk lets any member write hundreds of MB a second beside the votes. Aborting the slower one lets two members starve an honest reader on a slow link |
| A member's access token reads all accounts, and cannot be revoked singly | Every member runs a validator, which has all accounts, so a narrower token protects nothing between members. For one program or person, a reader key is revocable, now also during a call. Revoking single tokens needs a list on each of 400 validators, or a new kind of change |
| A flood of false offers of seals, or of connections, delays a wiped validator whose peers have all moved and rotated their keys | That validator knows no key by which to tell a true offer from a false one before it verifies it. The listen queue is the kernel's. Current addresses in `peers` still work |
| With under 10 members, the last contributor can choose the first leaders | Requiring commitments breaks every small launch script, for at most two faulty leaders, whom the timers replace |
| No voting rule enforces a batch's salt | The only party that could omit it is the leader, who can publish the batch itself. A longer salt needs a new circuit |
| A mirror does not detect a key that is paid again long after its first use | It would have to keep every key of every member, without a bound. That repeat needs a dishonest quorum, and `history verify` without `--key-retention-days` finds it in the mirror's archives |
| A disk quota hides that the call log is almost full. `token_that_fills_the_quota_of_the_call_log_leaves_space_for_another` shows it | `fstatvfs` does not show user quotas, and a limit on each token's rate would refuse busy callers on an empty disk |

Two leads needed no change. `/v1/sync` answers before a validator is ready, but its caller verifies every batch. A submission registers a waiter before its signature is checked, but holds one of `max_unverified_requests` meanwhile.
