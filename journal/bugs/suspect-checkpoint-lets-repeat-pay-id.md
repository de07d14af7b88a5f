# A checkpoint let `--repeat` pay a pruned id again

**Found** by a model-made tester at 798aa2b0. On an upgraded, pruned ledger, a new host paid the id with all validators running.

**Cause.** A checkpoint of format 4 counted as covering the gap, although it holds no ids.

**Fix.** A checkpoint covers only the names of runs. A row with an id needs the payments themselves.

**Test:** `coverage::checkpoint_covers_no_id`.
