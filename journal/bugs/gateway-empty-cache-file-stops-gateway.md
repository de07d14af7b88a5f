# An empty file in the key cache stopped every start

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** With a table or manifest of length 0, each start failed with `InvalidInput`, and advised a restart.

**Cause.** All but two errors of the operating system counted as a failure of the system, not as damage.

**Fix.** The list now names the errors for which a rebuild is useless, such as a full disk or a stale mount. Any other error, and a panic of fjall
while it opens, rebuilds the cache. The gateway's error names the directory.

**Test.** `damage_to_any_file_never_leaves_a_cursor_without_its_keys`, which now also empties each file.
