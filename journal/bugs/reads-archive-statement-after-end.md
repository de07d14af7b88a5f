# A statement that started after the archives had a wrong opening balance

Found by a model-made test of reads at 9e58f39.

**Symptom.** `statement --archive --from-date` gave the balance at the archives' end, with exit code 0. `feed` accepted any cursor.

**Cause.** Only the end of a period was compared with the archives' end.

**Fix.** A start needs a later batch, and a cursor must not be beyond the next height.

**Test.** `start_beyond_the_archives_and_balance_at_the_end_of_time_are_refused`.
