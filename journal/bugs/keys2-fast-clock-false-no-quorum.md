# A slightly fast clock gave a false `no_quorum`

**Found by** a model-made test of [the fix for fast clocks](core-fast-clock-counted-as-voter.md), at 1c2dfb4.

**Symptom.** With one validator of four stopped and another's clock 2.4 s ahead, transfers were saved, but `/ready` failed on validators and gateways.

**Cause.** The health report stopped counting a validator at a lead of 2 s. Rule O3 lets it vote up to 2 s plus the leader timeout.

**Fix.** The report uses that limit, with the validators' common timeout. The validator itself still reports `wrong_clock`. Within a message's delay of the limit it counts although it may not vote, which shows as a stall.

**Test.** `validator_with_a_fast_clock_counts_for_as_long_as_it_votes`.
