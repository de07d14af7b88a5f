# A dry run predicted a repeat that the gateway then refused

**Found by** a model-made tester of [an earlier fix](operator-repeated-rejected-key-pays-twice.md), which caused it.

**Cause.** Only the sender compared a call with its key's discarded result.

**Fix.** The dry run of a file does too. That of `/v1/transfers` takes no key.

**Test.** `repeat_and_its_dry_run_follow_the_discarded_result_of_their_own_token`.
