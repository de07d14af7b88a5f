# A restart lost heights that only a later member held

**Found by** a model-made test of restarts at 62b6738.

**Symptom.** All four validators restored a backup from before a fifth joined, and resumed without it and without consent.

**Cause.** Rule D5 waits only for the validators of the restart's epoch. No disk and no profile of theirs showed the change.

| Option | Verdict |
| --- | --- |
| Compare the committee with `peers` in `node.toml` | That lists only genesis |
| The validator lists its committee beside its key | The systemd unit makes that directory read-only, and a lost host loses it |
| Consent in every restart with at most `f` intact validators | Refuses ordinary restarts, and makes the consent routine |
| List each approved admission beside the admin key | Chosen |

**Fix.** A quorum approved the admission, so more than a third of the restart's approvers did. `approve` counts a listed admission that can follow the restart's epoch as evidence (rule D3). A member with an intact voting record skips that: if all of those members have one, one of them has voted for the seal, and refuses for that reason.

**Cost.** The list cannot show whether the admission was applied. If it was not, and no other change of the quorum followed, a member that has lost its disk needs `--discard-through`.

**Open.** The list is absent if an earlier build approved, if the key is on a read-only medium, or if the key is restored without it. If that holds for a quorum, every file and message of theirs equals those of a ledger that nobody joined, whose restart must pass. The newcomer is down in both cases, so no peer tells them apart either. Any rule that refuses the first therefore refuses the second, as the third option does.

Treating an absent list as a possible admission, with an empty one written beside each new key, is such a rule. It would ask for `--discard-through` on every ledger of an earlier release and for every key that was restored alone, and would still trust a list that was restored from before the admission.
Refusing to approve an admission unless the list can be written covers only the read-only medium, by making that medium unusable.

**Tests.** `restart_from_before_a_member_joined_waits_for_its_validator`, `admission_that_was_never_applied_needs_consent_only_after_a_lost_disk`, and the known failure `restart_from_before_a_member_joined_is_refused_without_the_list_of_admissions`.
