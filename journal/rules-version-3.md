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

The range covers 1,000 numbers beyond all that the proposer knows of, and an approver refuses one that ends below an account that its profile has opened. The proposal proves where it starts,
so a proposer cannot retire a live account. **Cost:** the first opener spends that much of its quota, reads the table of accounts, sends four more requests, and owns that many empty accounts. Members that skip at once open up to 250 more each.
At first a member with a small quota spent all of it, and got no account. It is now refused until another has skipped the range.

### Why the range is still a margin

Take two disasters that leave the same disks, backups and profiles: in one the lost heights opened nothing, and in the other `k` accounts. The circuit gives the next opener the next number, and a payment names only a number.
So a restart is safe only if it retires every `k` that the rules allow, or payments name more. A second look found no such rule whose cost is below that of the bug. Only the first row was run.

| Option | Verdict |
| --- | --- |
| Retire the sum of the remaining quotas | Sound unless a lost seal raised one, and `propose` now prints it. Not the default: it exceeds each member's quota, so nobody opens an account before a further change by the quorum. With 4 members that was 40,000 numbers, which took 125 s to open on a busy machine. At the defaults for 400 members it is 40 million accounts, 2.5 GB on each validator |
| A rule limits openings to a burst and a rate, and the restart retires what the lost time allows | At one opening a second, a member needs 28 hours for its default quota, and a restart from a backup of yesterday retires 86,400 numbers. Voters know no quota, so they would count attempts, and a member without quota could use up everybody's rate. A rate for each member multiplies the range by 400. Ledgers under rules versions 1 and 2 would still need the margin |
| A ceiling that only a quorum raises, which its approvers record | Sound, but it is a second quota, with a change by 267 members for each block of accounts |
| Each validator records the count outside `data_dir` before it votes | The supplied unit lets a validator write nowhere else, and a lost host loses that file too |
| New accounts get public numbers that differ from their index | Every reader uses one number for both, and four spare bits cannot keep unknown branches apart |

What was built narrows two cases. A profile records the accounts that it has paid too, so the payer who would repeat a call objects to the range. And the proposer's record of its approved restarts now moves the range above that of a discarded restart, without a profile.

### Member indexes

An index is not retired, because the state root commits to the number of members. But unlike an account number, it is assigned by a quorum of admin keys. So each approver records it beside that key,
and refuses to give it to another name on a later timeline. Two quorums share f + 1 members, so no surviving `data_dir` or profile is needed. The change file carries the index and the timeline, because an offline approver has no chain.
**Cost:** an admission that was approved and abandoned before a restart needs `--reuse-index` after it. Approvers that have lost the file, or whose key is on a read-only medium, cannot object.

### Grant ids

An id came from the request's signing digest, so a repeated key created a grant that the repeated end no longer named. It now comes from the call's key and the terms.
An owner can get one id twice only with the same key, account, grantee, expiry and lock.

That missed a creation that had renewed a grant: its repeat finds none, because the restart has ended it or it has expired, and gets an id that the repeated end does not name. Only the last row was built.

| Option | Verdict |
| --- | --- |
| A creation never renews | Rejected: programs of the released manual renew that way |
| The restart leaves an ended entry, whose id the next creation takes | Rejected: the entry expires, and a creation that followed the grantee's end would lose the id that its own end names |
| The id is only the account and the grantee | Rejected: an old debit could use every later grant |
| The id holds the account and the grantee. After a restart that may discard heights, the end of an id that is not live applies to their unlocked grant | Kept. It needs no state, and only removes authority that the signer may remove |

**Cost:** on such a ledger, a late end under a new key ends the later mandate instead of getting `no_grant`. An id shows its account and grantee, also in a quorum's `--end-grant`, and has 8 bytes of digest instead of 14.
[Three cases stay open](bugs/restart-repeat-of-renewal-revives-mandate.md).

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
