# Small runs starved a large one

**Found** by a model-made test of the commands at feae561. Beside a stream of small runs, 300 rows on 2 million accounts planned 100 times and paid nothing.

**Cause.** Any run that is saved during a plan preempts it. Each plan compared the whole file and downloaded all accounts, which took longer than a small run.

**Fix.** A later prediction reads only the payers, in `submit` and in a gateway. `submit` keeps its plan unless a new payment belongs to its run or shares a fingerprint
with the file. Turns remain a race, without a queue, and a file with over 256 payers still downloads all accounts each time.

**Test:** `retries::preempted_run_has_the_outcomes_of_file_order` counts the reads.
