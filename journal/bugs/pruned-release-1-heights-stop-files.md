# Once the heights of version 0.1.0 were pruned, a new host paid no file

Found by a model-made tester of [the fix for unconfirmed pages](known-k13-own-validator-alters-unproved-reads.md), which caused it.

**Symptom.** Every `submit` on a new host exited with 2, although the own log was complete. A feed without a start also skipped later pruned heights that have a proof.

**Cause.** Those heights have no chain, and no witness keeps them, so the own validator's page was refused with the others' first kept height. The existing tests raced with the others' pruning.

**Fix.** The checks of earlier payments accept the own log of those heights, as before. Any other read skips only to the first height that has a chain. The tests now wait until every validator has pruned.

**Open.** A faulty own validator can hide such a payment from a new host. Nothing proves those heights but an archive. `pruned_payment_of_release_1_that_the_own_validator_omits_is_not_paid_again` shows it.

**Test.** `new_host_pays_a_file_after_the_heights_of_release_1_are_pruned`.
