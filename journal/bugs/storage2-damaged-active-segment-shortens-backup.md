# A damaged active segment shortened backups and exports

**Found by** a model-made test on real processes.

**Symptom.** After one flipped bit in the header or the last entry of `active.log`, both commands exited with 0 without the newest heights.

**Cause.** Such a segment read as absent, and such an entry as a write in progress. The validator never reread the header.

**Fix.** A damaged header, or a complete last frame that fails its checksum, stands for a missing height. The scan replaces a damaged active segment with a sealed copy.

**Test.** `damaged_header_or_end_of_the_active_segment_fails_a_backup_until_its_repair`.
