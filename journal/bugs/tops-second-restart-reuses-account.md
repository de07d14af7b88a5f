# A second restart gave an account's number to another member

**Found by** a model-made tester. Two restarts from one backup retired the same range, so both branches continued at one number.

**Cause.** Only the proposer considered the ranges of other branches.

**Fix.** `approve` refuses a range that does not go beyond each one that the member's profile knows, and asks for a new margin. The profile keeps that bound in a file that outlasts the deletion of its caches. Counting the chain in `data_dir` too was tried, and refused the replacement of a restart that had never run. So a member whose profile lacks the first restart cannot object. A proposer that has installed the first now starts above its range, from `approved-numbers-*`.

**Test.** `second_restart_from_the_same_backup_retires_more_and_a_waiting_opening_skips_the_range`.
