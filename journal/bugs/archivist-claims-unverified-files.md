# An archivist claimed archives that it had not verified

**Found by** a model-made reading of the archivists at 99f96313.

**Symptom.** A new archivist that copied another's directory claimed all its heights, even if the copy was truncated. A claim also outlasted a change of a verified file, and a volume that hung. Other validators delete history on such claims.

**Cause.** `.verified` held only the last claim, and was copied with the archives.

**Fix.** It lists each verified file with its length and change time, which no copy preserves. A stalled archive task withdraws the claim.

**Cost.** A `chmod` or a move to another volume makes the archivist verify those files and all later ones again.

**Test.** `claim_does_not_cover_a_file_that_was_copied_or_changed_after_its_verification`. For the stall, `archivist_whose_volume_hangs_withdraws_its_claim_and_blocks_the_removal_of_another`.
