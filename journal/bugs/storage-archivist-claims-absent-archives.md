# An archivist can claim archives that it lacks

**Found by** a model-made review, by reading.

**Symptom.** If over a third of the archivists lie, validators prune heights that too few hold, or none.

**Cause.** A claim is only a statement.

**Open.** A challenge for random heights was built, and a liar passed it from its `data_dir`. [Last copies](../last-copies.md#a-challenge-of-the-archivists) has the attempt.

**Test.** The known failure `archivists_without_archives_attest_no_height`.
