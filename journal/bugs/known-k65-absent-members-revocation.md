# A key that an absent member had revoked paid again after a restart

**Found by** a model-made review, as a stated limit. Member 3 revoked its key, every disk returned to an older backup, and members 0 to 2 restarted the ledger. The revoked key paid.

**Cause.** Only member 3 had the seal. The others cannot tell that from a member that has revoked nothing, so any fix must stop both.

| Option | Verdict |
| --- | --- |
| The proposal lists the absent members, and revokes their keys | A rule of the chain, but who is absent is known only after the approvals. Every restart with one absent member would need a second round of them |
| The restart suspends every key, and a first seal holds each approver's confirmation | A rule of the chain too, but a new kind of change, and nobody pays before that seal |
| Voters refuse the requests of a member whose approval they lack | Validators install different sets of approvals, so honest leaders would time out |
| Validators do not accept such a request from a client | Built (rule D11) |

**Fix.** After a restart that may discard heights, a validator refuses the requests of each member whose approval is not in its copy of the restart, until that member has a new transfer key. That takes its admin key.
A request that was saved still gets its receipt, and any other its statement of absence.

**Cost.** Each absent or removed member runs `rotate-key --key transfer` before it pays. A member that approves late is accepted only by the validators that installed its approval, until it does the same.

**Open.** A faulty validator can forward the thief's request, because no vote depends on the rule: `request_of_a_member_that_is_absent_from_a_restart_is_invalid` is a known failure.

To vote against the thief, a voter must tell "member 3 has not approved" from "its approval has not reached me". Only evidence in the chain does that. These designs put it there, and none was built:

| Option | Verdict |
| --- | --- |
| Leaders add their approvals to a batch, and the grant table denies the operations of the other members | A faulty first leader omits up to `f` approvals, and so rejects those members' payments for its whole term. They are ordered in time, so nobody complains. An honest leader does the same to a late approver |
| The same, but such a request makes the batch invalid | A leader drops the requests of an approver that it does not know, and validators that know it then replace an honest leader |
| Each request carries its member's approval | Any validator can serve a client a copy of the restart without that approval, after which the member cannot pay. Each request grows by 66 bytes until its key is rotated |

Each lets one faulty validator, or a late approval, stop a member that has done everything right. The theft needs a faulty validator too, and also a stolen key whose revocation only an absent member knows.
A quorum can close it today, with `--freeze` for each absent member.

A discarded rotation that is applied again counts as a new key, although a later discarded seal may have revoked it. A discarded change of the admin key is still undone.

**Test.** `key_that_an_absent_member_revoked_does_not_pay_after_a_restart`.
