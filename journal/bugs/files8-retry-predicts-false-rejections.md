# The retry of a killed run listed funded rows as rejected

**Found** by a model-made test of payment files at 6685c0e. The retry exited with 1 and named 511 rows as `insufficient_funds`. The unchanged command then paid them.

**Cause.** The killed command's last request was saved after the retry's plan, but before it read the balances. Its rows counted as unpaid and as debited.

**Fix.** Before it ends with a predicted rejection, a command reads the lane again, and plans again if its own run has new rows. Other runs do not count, so they cannot delay it.

**Test:** `races::request_that_is_saved_during_a_retry_causes_no_rejection`.
