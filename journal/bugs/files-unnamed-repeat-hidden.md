# A later payment hid an interrupted `--repeat`

**Found** by a model's reading of 9e58f39. Another host refuses to rerun an unnamed `--repeat`. That failed if a payment outside any run had
resembled each row since.

**Cause.** The check looked only at the newest result of each search.

**Fix.** It takes the newest run among the results. A later named run with the same rows still ends the doubt.

**Test:** `retries::unnamed_repeat_that_was_killed_is_refused_on_another_host`.
