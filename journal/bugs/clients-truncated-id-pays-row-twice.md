# A truncated id paid its row twice

**Found** by a model-made tester of the clients at 798aa2b0. A file ended inside its last id, and passed its control totals. The complete file was then refused under the run's name, and the advised `--skip-paid` paid that row again.

**Cause.** A prefix of a strict id is often another strict id, and no rule compares two of those.

**Fix.** Open.

**Test:** `payments::file_layout::file_that_ends_inside_an_id_is_refused_despite_its_control_totals`.
