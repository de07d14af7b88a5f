# `--repeat` paid an id again that format 4 had recorded

**Found** by a model-made tester at 798aa2b0. The second id of a linked group, and an id in another case, were paid again after the upgrade.

**Cause.** The ledger has only the spelling of those ids, and `--repeat` waived a match by spelling.

**Fix.** No flag waives it. Comparing the payee and amount too would have paid an equal id with another amount. The cost is that `fee_2` needs another id if an earlier release paid `Fee-02`.

**Test:** `compatibility::resemblance::repeat_pays_no_id_of_a_linked_group_of_version_4`.
