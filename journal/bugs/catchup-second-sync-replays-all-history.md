# A second state sync can fetch the whole history

**Found by** a model-made tester, and seen on two of 400 validators.

**Cause.** The sync starts from the read store's state, which is at genesis while it loads the first sync's snapshot.

**Fix.** Open, and not yet tried.

**Test.** `sync_fetches_no_height_that_storage_holds`, a known failure.
