# Rules version 3

**Problem.** Model-made testers followed the manual after a restart, and paid a stranger, debited under an ended mandate, and locked released collateral again. No client could prevent these,
because a third party or a new host has no record of the lost heights. Circuit 2 stays frozen, so each fix is a verdict, a row that the circuit already proves, or an action of the restart.

## Account numbers

The circuit numbers accounts in order, and nobody knows how many the lost heights opened.

| Option | Verdict |
| --- | --- |
| A client refuses a repeated key that names a later account | Rejected: it misses a new invoice to the old number, and a host without its cache |
| A payment to a later account names its owner | Rejected: every program would need the field, for ever after one restart |
| Validators open the numbers in the first batch | Rejected: every reader of a batch assumes one outcome for each signed operation |
| The restart retires a range, voters deny transfers to it, and the next opener skips it | Kept. Voters need only the range, so the rule follows from the chain |

The proposal proves where the range starts, so a proposer cannot retire a live account. An approver refuses a range that ends below an account that its profile has opened or paid.

### The size of the range

Take two disasters that leave the same disks, backups and profiles: in one the lost heights opened nothing, and in the other `k` accounts. The circuit gives the next opener the next number, and a payment names only a number.
So a restart is safe only if it retires every `k` that the rules allow, or payments name more.

| Option | Verdict |
| --- | --- |
| A margin of 1,000 beyond the evidence | Built first. A member that opens more and is absent, or has lost its profile, loses payments to a stranger |
| The sum of the remaining quotas, which the opener pays from its own | Built second. It exceeds each member's quota, so nobody opens an account before a further change by the quorum. With 4 members that was 40,000 numbers, which took 125 s to open on a busy machine. Circuit 1 has only this |
| The same sum, opened without a quota | Kept |
| A rule limits openings to a burst and a rate, and the restart retires what the lost time allows | At one opening a second, a member needs 28 hours for its default quota, and a restart from a backup of yesterday retires 86,400 numbers. Voters know no quota, so they would count attempts, and a member without quota could use up everybody's rate |
| A ceiling that only a quorum raises, which its approvers record | Sound, but it is a second quota, with a change by 267 members for each block of accounts |
| Each validator records the count outside `data_dir` before it votes | The supplied unit lets a validator write nowhere else, and a lost host loses that file too |
| New accounts get public numbers that differ from their index | Every reader uses one number for both, and four spare bits cannot keep unknown branches apart |

Circuit 2 can set a quota in any batch, but only to an absolute value, and voters know no quota. So the restart lists the quotas, and its proof shows them. No quota changes unseen until the range is full, because every other opening is denied meanwhile.
A batch in which a member opens `n` retired numbers first sets its quota to the listed one plus `n`. The grant table counts the unopened numbers, so every voter denies the openings beyond them, and members that skip at once waste no quota.

Giving every member the range as extra quota was rejected: nothing would take it back, and the next restart's range would be that much larger. Opening the range in the first batches was rejected too, since a ledger that opens no account would pay for it.

Two readers assumed that only a seal sets a quota. The rewind to past balances now leaves these accounts out of the quotas. The replay of an audit applied a batch's quota changes after its operations, and the first end-to-end test caught that.

**Cost.** The first opener after a restart waits for the range, and owns that many empty accounts. Each takes up to 64 bytes on every validator. At the defaults, 400 members may open 40 million accounts, which would take 2.5 GB.
So above 2 million, `propose` has no default, and the members must count their accounts. A lost seal that raised a quota counts only if the proposer has a record of it.

The proposer's record of its installed restarts moves the range above that of a discarded restart, without a profile. It was first written at the approval, so that an abandoned restart with a huge count raised every later range.

### Member indexes

An index is not retired, because the state root commits to the number of members. But unlike an account number, it is assigned by a quorum of admin keys. So each approver records it beside that key,
and refuses to give it to another name on a later timeline. Two quorums share f + 1 members, so no surviving `data_dir` or profile is needed. The change file carries the index and the timeline, because an offline approver has no chain.
**Cost:** an admission that was approved and abandoned before a restart needs `--reuse-index` after it. Approvers that have lost the file, or whose key is on a read-only medium, cannot object.

No rule helps those approvers. One whose key comes from a backup of the launch has the same files whether or not it has approved an admission since. Nor does the ledger bound the admissions, as quotas bound the accounts, except by its 1,024 indexes.
So a safe default would refuse the first admission after every such restart until its proposer gives `--reuse-index`. That was not built, because it only moves the question to the person who already has to admit members in their earlier order.

### Grant ids

An id came from the request's signing digest, so a repeated key created a grant that the repeated end no longer named. It now comes from the call's key, account, grantee and lock.
An owner can get one id twice only by using one key twice. The expiry was part of it at first, but a repair of the time changes its timestamp.

That missed a creation that had renewed a grant: its repeat finds none, because the restart has ended it or it has expired, and gets an id that the repeated end does not name. Only the last row was built.

| Option | Verdict |
| --- | --- |
| A creation never renews | Rejected: programs of the released manual renew that way |
| The restart leaves an ended entry, whose id the next creation takes | Rejected: the entry expires, and a creation that followed the grantee's end would lose the id that its own end names |
| The id is only the account and the grantee | Rejected: an old debit could use every later grant |
| The id holds the account and the grantee. After a restart that may discard heights, the end of an id that is not live applies to their unlocked grant | Kept. It needs no state, and only removes authority that the signer may remove |

**Cost:** on such a ledger, a late end under a new key ends the later mandate instead of getting `no_grant`. An id shows its account and grantee, also in a quorum's `--end-grant`, and has 8 bytes of digest instead of 14.
The writer's key cache [covers the other cases](bugs/restart-repeat-of-renewal-revives-mandate.md).

## Grants in a restart

Recording each end beside a profile was rejected, because the restart exists for the case in which records are lost. So a restart that may lose heights ends every unlocked grant. **Cost:** each owner creates its mandates again.
A lock cannot be treated so: ending it would free collateral, and a lost one has no record.

A restart claims to lose nothing only if f + 1 approvers are intact, which `apply` checks. So a time repair keeps mandates. No batch holds a restart, so the first batch after it carries its effects, and the table stays a function of batches.

## The owner of a granted account

A debit of more than the supply is `insufficient_funds` for the owner, and `not_owner` for anybody else. That row replaces the placeholder of a creation, so the proof gives the status. A reader that looked up the owner
would have left receipts wrong. The grant still enters the table, because later verdicts cannot wait for the proof. So a grant on an account that its signer opens later takes effect then, although its status was `unknown_account`.
Commands and gateways refuse to sign one. A tester used that to get a lock past a revocation, so each seal now removes such grants, and no read shows one to its grantee.

## A thief's lock

| Option | Verdict |
| --- | --- |
| End locks at a revocation | Rejected: a defaulter could free its collateral |
| Limit the lock to the balance at the revocation | Rejected: voters know no balance, and counting attempted deposits would let failing ones shield the collateral |
| Deny deposits under each lock of the revoked member | Rejected: a member could lock a stranger's account, revoke its own key, and block that account |
| The same, only for locks whose row has proved the owner | Kept |

Voters do not know that outcome while they order. But a revocation is a seal, and the next epoch starts from the finalized table, which does. Within an epoch no verdict depends on the mark. The seeded test of the grant rules
checks each batch against a table that has seen no outcome since the last seal. **Cost:** an honest owner renews its locks after a revocation, and a dry run takes one more read for each member whose key was ever revoked.

## Limits that stay

[An absent member's key](bugs/known-k65-absent-members-revocation.md) and [a host's image](bugs/restart-image-approves-twice.md) are narrowed, and their entries say what remains.

**Circuit 1** allows only rules version 1, and a restart does not switch the circuit. Retired accounts are denied there too, and requests name the timeline, because the restart itself is in the chain.
