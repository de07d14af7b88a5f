# A host that was restored from an image voted twice after a restart

Found by a model-made review of the first repair of restarts, at feae561.

**Symptom.** Validators 0 to 2 saved a height after a restart. The hosts of 1 and 2 were restored from images without `data_dir` and `approved-restarts-*`.
They approved again while no peer ran, and saved another batch at that height with validator 3.

**Cause.** `apply` gave an approver an empty voting record offline. Nothing on such a host tells a second approval from the first, and the approval of validator 0,
which has since voted, still looks current.

| Option | Verdict |
| --- | --- |
| More copies of the list of approvals | An image can lose them all |
| A nonce in each approval, which `apply` pins | Fails if validator 3 installs the restart only afterwards |
| A second round of approvals over those nonces | Sound, but every restart gets a further manual step for 400 members |
| Ask the running peers | Chosen |

**Fix.** An approver without an intact record gets only a permit (rule D5). It takes effect once the reports that every start collects come from `f` + 1 validators with
a record, or from all, and show no certificate of the new epoch. Every quorum includes one of those, so no quorum has stored a certificate, and nobody has signed
above round 2. Nobody votes in rounds 1 and 2 (rule S7), so no vote is forgotten, however often a permit is issued.

**Cost.** Validators 0 to 2, of which two lost their disks, now wait for validator 3 or for `--without-validator 3`. They cannot tell that case from the fork above, so
every fix has this cost or a second round. A restart takes one more timeout round. A safety record with a permit has a new tag.

**An image with `data_dir`.** A permit now also waits for every approver whose approval its member has installed, unless `--without-validator` names it. One of them that has voted under the restart, or holds a later height, then stops the permit.
That ends the fork below as long as the approval of member 0 is among the installed ones, and `host_whose_image_has_its_old_voting_log_gets_no_second_vote` passes.
It costs availability: a member that approves and does not start holds up the restart until the others name it. The first execution below now needs that flag.

**Open.** An image that includes `data_dir` is a rolled-back disk. Take two executions in which validator 2 has lost its disk, all four members approve a restart, and 1 to 3 install it and start while 0 is down:

- In the first, nothing else has happened. A quorum runs, of which `f` + 1 are intact.
- In the second, validators 0 to 2 have already saved a height under that restart, and the hosts of 1 and 2 were then restored from images that were taken before their approvals.

Validator 3 took no part in that height, and an image restores every file, including any list of approvals. Signatures are deterministic, and the approval of member 0 predates the height. So 1 to 3 have the same disks and inputs in both. If they resume in the first, they fork in the second.

Waiting for every approver leaves a case: if only 1 to 3 approve, validator 0 can still install the restart and vote. Nor does a second round of approvals, which 0 to 2 complete without member 3. A nonce or a counter on disk is rolled back with the image, and a fresh nonce shows only that 1 to 3 run now, as they do in both executions.

So any rule that prevents this fork needs a message from validator 0, and refuses the first execution too: no restart would resume with one validator down. With 400 members, every restart would then need `--without-validator`, and members that give it in the second execution fork all the same.
Nor would that rule make images safe. If the hosts of 1 and 2 are both restored with their `data_dir`, the same fork needs no restart, because 1 to 3 are then a quorum that has forgotten the height. Two faulty disks of four exceed `f` in either case.
`host_whose_image_has_its_old_voting_log_gets_no_second_vote_without_the_holders_approval` is a known failure.

**Test.** `hosts_that_are_restored_from_images_and_approve_again_get_no_second_vote`, and `ledger_resumes_under_one_restart_without_a_lost_height_or_a_second_vote`
in the model check. `permit_that_waits_only_for_a_quorum_is_detected` finds the second vote under the earlier rule.
