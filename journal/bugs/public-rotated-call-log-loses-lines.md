# Rotating the call log lost lines

**Found** by a model-made tester at 798aa2b0. With logrotate's `compress`, 80 of 1,235 paid calls had no result line.

**Cause.** The gateway wrote to the renamed file for up to 250 ms, while that was compressed and deleted.

**Fix.** It compares the path's inode before and after each write. If the file was renamed during the write, the lines are repeated in the new one, so a line can be in both.

**Test:** `line_after_a_rotation_is_in_the_new_file`.
