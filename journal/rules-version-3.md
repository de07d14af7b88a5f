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

A member's index is not retired, because the state root commits to the number of members. Only a quorum assigns one, and `change propose` refuses to give a discarded one to another name if its profile or a kept seal shows the first.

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

**A member that is absent from a restart** may alone have the record of a key change, so its old key works until it returns. Suspending the key of each member that has not approved cannot follow from the chain:
installers hold different sets of approvals, which is why a restart's identity omits them. Suspending every key until its member confirms it would, but it takes a seal for each member, and stops every member whose admin key is offline.
This was analysed, and not built.

**A host that returns from an image** has the same bytes as one that crashed at the time of the image. No test of the host's own state can tell them apart, and in a restart its peers' records are the ones that are lost.
It needs a counter outside the host.

**Circuit 1** allows only rules version 1, and a restart does not switch the circuit. Retired accounts are denied there too, because the restart itself is in the chain. A paused gateway can still pay a key again.
