# `submit --repeat` paid the applied rows of a report again

**Found** by a model-made tester at 798aa2b0. The report advised that flag for a held row, and was submitted instead of the file of `--rejected`.

**Cause.** Only the gateway asked the parser whether a row was applied, and a report has no ids.

**Fix.** The parser refuses every report, since one without applied rows has lost its ids too. The advice names the right file.

**Test:** `file::tests::report_is_refused_whatever_its_statuses`.
