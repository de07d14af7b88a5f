# `transfer --key` did not cache its own key

**Found** by a model-made test of the commands at 8d311ee. After pruning, a member's only host refused both its old key and a new one.

**Cause.** The command exited on its receipt, before its cache had read that height.

**Fix.** It waits up to 5 s until the cache has that height on disk, and otherwise warns.

**Cost and limit.** One more read of the lane and one fsync, which were not timed. A command that takes a temporary cache, because another holds the host's own, still counts as another host.

**Test:** `key_of_a_command_is_in_its_cache_when_it_exits`.
