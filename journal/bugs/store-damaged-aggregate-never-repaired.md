# A damaged aggregate was never repaired

**Found by** a model-made test on real processes at 9e58f39.

**Symptom.** On an idle ledger the audit bundle gave 500 until a restart.

**Cause.** The scan omitted the file, and its cached height refused a good copy.

**Fix.** The validator keeps the aggregate in memory, and writes it again. The scan does the same for `epochs` and `voting.log`.

**Cost.** One aggregate in memory.

**Test.** `scan_rewrites_a_damaged_aggregate_and_voting_log`.
