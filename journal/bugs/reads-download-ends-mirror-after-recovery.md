# A slow download ended a mirror after a restart

**Found by** a model-made tester. The mirror exited with "in use by another process" when it reopened its store.

**Cause.** The body of a streamed statement held the read API, and through it the store's lock.

**Fix.** The body holds the API weakly, and is aborted at its next page.

**Test.** `mirror_follows_a_restart_while_a_download_is_stalled`.
