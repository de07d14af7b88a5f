# A mirror that was set up after one key rotation stopped at the next

**Found** by a model-made tester at 798aa2b0. It kept calling with the retired key.

**Cause.** A session followed its key file only if the cached epochs already had the key.

**Fix.** The session registers the file again after each refresh of the epochs.

**Test:** `mirror_that_starts_after_one_key_rotation_follows_the_next`.
