# An unreadable sector was never repaired

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** Reads gave 500, and every later start failed.

**Cause.** `EIO` was not damage, and the scan ended at its first error.

**Fix.** `EIO`, `EBADMSG` and `EUCLEAN` are damage if they persist and some file of that device is readable. Without that condition, a device that fails for a while would cost the voting record. The scan continues after an error.

**Test.** `unreadable_sector_in_any_file_prevents_no_start_and_no_repair`, `device_that_fails_every_read_for_a_while_loses_nothing`.
