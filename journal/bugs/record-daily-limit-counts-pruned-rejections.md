# After pruning, rejected transfers counted against the daily limit

Found by a model-made tester.

**Symptom.** A new gateway gave a false 403.

**Cause.** A partly rejected call counted in full if its receipt was pruned.

**Fix.** The follower then takes the applied amounts from the member's feed, which the own log keeps.

**Test.** `daily_sum_omits_the_rejected_transfers_of_a_pruned_height`.
