# Two slow exports still delay others' balances and runs

**Found** by a model-made test of [the queue for exports](core3-one-member-takes-all-waiters.md). With 2 million accounts and two unread exports, `balances` took 15.5 s instead of 0.9 s, and runs got 504 and 503, as at 8d311ee.

**Cause.** An export holds its permit for 45 s, and the client asks a second validator only after 15 s. The gateway predicts one run at a time. Each caller's share is half of `max_account_exports`, so a higher limit helps only against members with few exports each.

**Fix.** If another caller waits, an export that has taken 0.5 s moves to an unnamed file in `data_dir`, and frees its memory and permit. Its caller gets no further export meanwhile.
There are at most 16 files, and only while the disk has space for 17. Writing every export to disk was rejected earlier for its write rate. Here only contention causes a write, and nothing is synced.

Sharing one table among exports was rejected by reading: past heights differ at will, and under the main load a table drifts by an estimated third within an export's 45 s. An earlier abort would fail readers on slow links.

**Limit.** Eighteen members that read slowly, or two on a nearly full disk, still make others queue as before. `eighteen_unread_exports_do_not_delay_another` shows it.

**Tests:** `two_unread_exports_do_not_delay_a_third`, `slow_body_moves_to_a_file_for_a_waiting_call_and_stays_complete`.
