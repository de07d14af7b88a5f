# An archived statement that started after its end succeeded

Found by a model-made test of reads.

**Symptom.** `statement --archive --from-height 5 --to-date EARLIER` had no rows, the balances of another height, and exit code 0.

**Cause.** A start and an end were compared only if both were heights, both were dates, or the start was a date.

**Fix.** The start is compared with the height at which the replay ends, as a validator does.

**Test.** `start_beyond_the_archives_and_balance_at_the_end_of_time_are_refused`.
