# A time repair shortened existing locks

**Found by** a model-made tester. A lock with 10 days left ended after 6, once a lead of 7 days was repaired.

**Cause.** An expiry is a timestamp, and a repair changes the Unix time of timestamps. The end of a notice had the same fault.

**Fix.** The first batch after a repair converts each live expiry, and the restart each notice. A grant that expired while the clocks were ahead stays expired.

**Test.** `time_repair_keeps_a_grants_expiry_and_key_and_moves_a_daily_total`.
