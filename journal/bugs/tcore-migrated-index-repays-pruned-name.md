# An upgraded index let a run pay a pruned call's key again

**Found** by a model-made tester of the fix for shared names. The host's first command after the upgrade ran while no validator had the call. `submit --repeat` under its key later paid it again.

**Cause.** Earlier indexes have a call's transfers, but not its key. The migration read the calls again, and did not record that some were missing.

**Fix.** The index records that gap, and reads it once a validator has it. Until then a named run is refused if a row equals a transfer in it. Refusing every name would have stopped all named runs of such a host. An index of format 3 or 4 lacks the keyed transfers without a reference, which needed [another fix](format-4-index-repays-pruned-key-as-name.md).

**Test:** `coverage::upgraded_index_refuses_a_name_that_may_be_the_key_of_a_pruned_call`.
