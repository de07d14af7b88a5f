# One genesis root for each launch

## Problem

A rehearsal and the real launch used the same keys and accounts, so they had the same root. The rehearsal's receipts verified
on the real ledger. Separately, `assemble` silently accepted one member's quota of 250 million accounts, which is 8 GB for each
copy of the state.

## Options

| Option | Why not |
| --- | --- |
| A random nonce in `assemble` | Each member assembles by itself, and would get another root |
| A required ledger name or nonce flag | Breaks every script of release 1, and a rehearsal script that is run again repeats the name too |
| **A random nonce in each contribution** | Chosen. It needs no flag and no agreement, and one new contribution changes the root |

The nonce alone does not stop members from assembling the rehearsal's contributions again. So the marker that `init` consumes
now names the nonce instead of only the key: a contribution permits one first start. This also lets a rehearsed key launch without
`--first-start`, which operators would otherwise learn to give routinely. A copy of a member's directory that was taken before `init`
still holds the marker, and no local check can detect that.

The descriptor is embedded in receipts and bundles, so a trailing optional field cannot be detected by length. Bit 15 of the encoded
rules version announces it. Descriptors and contributions without a nonce encode as before, which the version 1 fixtures check.
A devnet has no nonce: its keys are random, or `--seed` asks for equal roots.

## Quotas

A fixed limit on the sum would be either below the default of 1,024 members (102 million) or no protection for four members. A limit
per member would refuse one large utility among small ones. The default is 100,000 per member or 10 million, whichever is more.
Above it, each member that assembles must give the number.

## The last contributor's choice

The nonce let the last contributor try roots until its accomplices led first: 120 attempts give three of ten, and about 3^`k` a run of `k` among 400.

| Option | Why not |
| --- | --- |
| Leave the nonce out of the leader order | Keys, names and the accounts file can be varied just as well |
| An order that depends only on the indices | Accomplices then ask for the right indices, and every existing ledger's order changes |
| A seed from the chain | A leader chooses among headers, and a collector among sets of signers |
| **Commitments before the contributions** | Chosen. They cover the accounts too |

A member can still withhold its contribution after seeing the others, which gives it one more draw and names it. Under 10 members at most two are faulty, so commitments are optional there, and small scripts keep working.

**Known failure.** `last_of_seven_contributors_cannot_choose_the_first_leaders`.
