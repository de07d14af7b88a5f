# A change could release the only archivists that held the history

**Found by** a model-made reading of the archivists at 99f96313.

**Symptom.** `--remove-archivist` and `--remove-member` took effect even if the remaining archivists had empty archives, or if none remained. The released members were then free to delete the last copies.

**Cause.** Only validators saw the claims, and only when they pruned.

**Fix.** An archivist's status has its verified height, and whether its `data_dir` has all later ones. `change apply` needs that from as many remaining archivists as pruning does.

**Rejected.** Comparing the claims with the highest height that any validator has pruned: one liar could block every removal, and pruning continues until the seal. A rule of the chain: validators do not agree on the claims.

**Test.** `history_survives_an_archivist_that_lies_and_is_then_lost_and_replaced`.
