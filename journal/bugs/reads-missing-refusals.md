# Three documented refusals of reads were missing

Found by a model-made test of reads at 9e58f39.

**Symptom.** A search without a match succeeded after pruning if it took several pages. A balance at 9999-12-31 was today's. The gateway's 410 lacked
`first_height`.

**Cause.** Only a first page that was also the last was checked; a day without an end meant the latest height; and the gateway built a new problem.

**Fix.** A search that skipped pruned heights continues to its first match, in the client and the validator. Only a period treats that day as open.
The gateway keeps the field.

**Test.** `search_without_a_match_fails_after_pruning_however_many_pages_it_takes`, and
`start_beyond_the_archives_and_balance_at_the_end_of_time_are_refused`.
