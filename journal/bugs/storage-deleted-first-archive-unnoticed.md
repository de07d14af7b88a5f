# A first archive that was deleted before the first manifest went unnoticed

**Found by** a model-made review, by reading.

**Symptom.** The first export to a directory from before 0.5.0 exited with 0, and counted the lost heights as pruned before any export.

**Cause.** Only gaps between two archives counted as lost.

**Fix.** If the validator has pruned, its first export to a directory with archives and without a manifest requires every height from 1. Deleting `.heights` afterwards accepts the gap, as for any other.

**Cost.** One refusal for such a directory that was started after a prune on purpose.

**Test.** `deleted_first_archive_of_a_directory_without_a_manifest_fails_an_export`. Its first form deleted only `.heights`, which is the documented way to accept a gap, so it now also deletes the record that no release without manifests wrote.
