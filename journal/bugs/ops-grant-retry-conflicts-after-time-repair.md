# The retry of a saved grant conflicted after a time repair

**Found by** a model-made tester. The same key and body got 409, although the grant was live.

**Cause.** The expiry is converted with the latest clock before it enters the call's digest.

**Fix.** A grant's call is also compared under the clock and the rules of the height that holds its key.

**Test.** `time_repair_keeps_a_grants_expiry_and_key_and_moves_a_daily_total`.
