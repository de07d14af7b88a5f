# A restart from signed inputs

A model-made review found six known faults of the restart of a halted ledger, with one cause: the commands inferred what had happened from files
that may be absent, and from clocks. The checks also sat between file and network calls, so only tests with real processes reached them.

## Key changes

A restart with consent brought back every key that the discarded heights had retired, and a member whose admin key they had installed could not approve.

| Option | Verdict |
| --- | --- |
| Approvals attach their member's signed changes, which form the first seal after the restart (the review's design) | Two members that install with different sets of approvals would expect different first seals. It also needs a voting rule that no request precedes that seal |
| The restart lists the resulting keys as actions of the quorum | It would let a quorum install an admin key without the 7 days of notice, and the approvals would vouch for their own keys |
| The restart holds the members' signed changes, without certificates | A notice and its claim need the seals' timestamps and grouping, so this becomes the next option with a second verifier |
| The restart holds the discarded certified seals, and readers verify them with the existing code | Chosen. The restart digest covers them, and the quorum's changes, such as a freeze, come with it |

The cost is a second proposal if the proposer lacks a seal, so members send their records ahead. The seals are opaque bytes in the action: a recursive
Borsh type would let any peer overflow the stack with one change.

Wrong guess: that admissions could be kept as well. The state root commits to the number of members, and only a proved batch changes that. Dropping the admitted
members while keeping later removals could leave one faulty member as the whole quorum, so such a chain is kept only as far as a quorum remains.

A seal on a branch that an earlier restart has discarded cannot be appended. For it, the restart revokes each transfer key that the branch has retired.

Wrong guess: that the branch with the most changes is the best one. In a model-made test, a member that was absent from a first restart had two dropped rotations. They displaced a later freeze
in the second restart, and the frozen member paid. The model check missed it, because it checked only transfer keys. Branches now rank by the last restart before a change, and then by their number of changes.
Ranking by the last restart alone would prefer a restart that kept one seal to the original chain with two. Freezing every member that another branch has frozen was rejected: a stale record would undo a later `--unfreeze` in each restart.

## A restart from a replaced branch

With only transfer keys in its ground truth, and two disasters, the model check missed that a restart from a backup of a replaced branch undid every other change since.
It now tracks five fields of each record through three disasters, with freezes, removals and notices. The earlier code failed 11 of 200 seeds, in all five fields. The present one passes 2,000.

| Option | Verdict |
| --- | --- |
| Kept seals may start at the epoch where the branches part | Rejected. A quorum of keys that were retired long ago could then take over the ledger, also for readers who know their retirement |
| The same, only if they pass through the current keys | Sound, but it fails exactly where both branches have changes, so it needs the last option too |
| Replay each member's signed changes on the other branch | Rejected. A claimed notice needs the timestamps of its seals, and the sequence numbers of two branches conflict |
| Repeat what only takes authority away, and refuse the rest | Chosen. It changes no format and no reader |

The refusal needs an override, because the replaced branch may hold the only remaining state. The override names the members, and covers no transfer key or freeze.
A stale record cannot repeat a freeze in every later restart, because only a branch without a later restart counts.

Reading the code for this showed two more faults: the retired transfer key of a frozen member returned with its unfreezing, and seals that an earlier restart had kept were not offered as a continuation of their own branch.

## Later members

[The list of approved admissions](bugs/restart-omits-later-member.md) was evidence by presence: a missing file looked like a ledger that nobody had joined. That entry shows that
no file can tell the two apart, and rejects asking in every such restart as routine. A declaration differs from a consent, because the members state a fact that the
command checks. It lists indexes and not a count, which would miss one member that joined while another left. It is not needed with `f` + 1 intact approvers,
so each approval signs whether its record is intact.

## Replacement keys and replaced hosts

A key file carried its host's clock, from which `propose` guessed whether a later change had voided it. Three tests showed wrong guesses. The proof of possession
now covers the digest of one draft, so readers of the chain enforce it too. The same comparison of two clocks decided whether a proposal was older than
`init --recover`. Such a host now needs `--first-approval`, unless it has rejoined since or the restart installs a key that it has generated.

## Archives

The validator created `archive_dir`, so an unmounted volume looked like one without archives. Recording the archives' existence in `data_dir` fails in the very
disaster that loses `data_dir`. Only a marker on the volume itself, which no automatic step creates, tells them apart.

`history import` proves later heights only with a flag. After an ordinary restore, peers supply those heights with their proofs, and proving a day of them would take hours.

## The model check

`model_check/recovery` builds chains with real keys, loses disks three times, and lets the adversary choose the proposer, its inputs and the approvers. It calls
`create_draft`, `decide_approval` and `decide_installation`, and checks the resulting chain against the ground truth. Three planted bugs are tests.
Two changes of the production code by hand also failed it within its 200 seeds: revoking only revoked and not rotated keys, and accepting `f` intact approvals.
