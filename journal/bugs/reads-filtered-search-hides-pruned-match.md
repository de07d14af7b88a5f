# A filtered search reported no match although pruned heights held one

**Found** by a model-made tester at 798aa2b0. With `reference=7001&direction=outgoing`, a kept incoming payment with that reference turned the 410 into an empty answer.

**Cause.** The check for an empty result ran before the filter.

**Fix.** A search after pruning reads on until an entry passes the filter, and fails otherwise. The command `feed` uses the gateway's code for that, and counts only filtered matches in archives.

**Test:** `pruned_feed_is_read_by_time_and_a_filter_hides_no_pruned_match`, `reads_after_pruning_start_at_the_first_kept_height_and_say_so`.
