# Timestamps of one minute made a check quadratic

**Found** by a model-made test of payment files at 6685c0e. A second file of 4,000 rows to one payee took 36 s. Also, `15:30:45-002` was refused after `15:30:45-001`.

**Cause.** Each row was compared with each payment of its minute, and the text after the seconds was ignored.

**Fix.** The fingerprint of a minute includes the amount, and that text must be equal. Rows that share payee, amount and minute are still compared pairwise,
and more slowly since [the comparison of notations](files7-recurring-references-refused.md): a second file of 500 took 4.5 s, against 2.8 s at 6685c0e, in one run each on 4 cores.

**Test:** `timestamps_of_one_minute_share_it_only_with_an_equal_amount` and `resemblance::timestamp_with_rewritten_seconds_is_refused`.
