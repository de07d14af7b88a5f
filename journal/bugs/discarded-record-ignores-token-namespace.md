# The check of a repeated key read another token's discarded result

**Found by** a model-made tester of [an earlier fix](operator-repeated-rejected-key-pays-twice.md). Two tokens had used one key. After a restart, the second token's rejected call applied, and its applied one was refused.

**Cause.** The second token's call was saved in its namespace. Its repeat found the plain key unused, and was compared with that key's discarded result.

**Fix.** A repeat is compared with both keys' results, and only with its own token's.

**Test.** `repeat_and_its_dry_run_follow_the_discarded_result_of_their_own_token`.
