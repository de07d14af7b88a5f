# A retry that forgot its chosen key paid again

**Found** by a model-made tester at 798aa2b0. `transfer --key` without a reference was killed, or had run on another host. The same command without the key paid again.

**Cause.** The index stored only the calls with generated keys.

**Fix.** It stores the calls of all commands. One with a chosen key refuses an equal command without a key until this host has reported its result.

**Test:** `payments::duplicates::retries::retry_that_forgets_a_chosen_key_is_refused_until_its_host_has_the_result`.
