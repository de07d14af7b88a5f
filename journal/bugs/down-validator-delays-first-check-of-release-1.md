# A stopped validator delayed a new host's first check by its whole timeout

Found by a model-made tester of [the fix for pruned heights of version 0.1.0](pruned-release-1-heights-stop-files.md). With one other validator stopped, a first `submit` took 120 s instead of 0.2 s.

**Cause.** Before it accepted the own log, the check waited for the stopped validator, which might have kept those heights.

**Fix.** Once f + 1 validators have pruned them, it ignores up to f that are down, as a read without a start does.

**Test.** `new_host_pays_a_file_after_the_heights_of_release_1_are_pruned`.
