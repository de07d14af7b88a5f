# A retyped id of mixed case was paid again

**Found** by a model-made test of payment files at 62b6738. `PayRun17` was paid after `PayRun-17` if the references differed.

**Cause.** Any id of mixed case counted as a generated token, and so as distinct.

**Fix.** A token is distinct only if a change of case in its last 4 characters gives the paid id's key.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`.
