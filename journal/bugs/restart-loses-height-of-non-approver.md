# A restart lost a height that only a non-approver held

Found by a model-made review of the first repair of restarts, at feae561.

**Symptom.** Three of four members restored an old backup and restarted the ledger. The fourth held a later saved height, which was finalized again without anyone's consent.

**Cause.** Quorum intersection was applied to approvers, but one without its disk remembers no vote. A saved height has `n` - `f` signers, so it can miss every intact
approver exactly if at most `f` approvers are intact. Somebody can still hold it exactly if some member takes no part.

**Fix.** The ledger resumes only once `f` + 1 intact validators, or all validators, run under the restart (rule D5). One that holds a later height exits instead, and can
propose the restart again. `apply --without-validator` is the consent to go on without named validators. The check is at the start and not in `apply`, because it has to be
[fresh](restart-image-approves-twice.md), and because a non-approver that simply starts is as good as an approver.

**Cost.** With a validator that stays down and at most `f` intact ones, the others need that flag. A second proposal discards the first restart's seal, so it needs
`--discard-through`.

**Limit.** A faulty validator can claim an intact record. Tolerating `f` of those on top of more than `f` lost disks would take all validators in every restart, so that
with 400 members the consent would always be given.

**Test.** `height_that_only_a_non_approver_holds_survives_a_restart_by_members_without_disks`, and the model check of [the image](restart-image-approves-twice.md).
