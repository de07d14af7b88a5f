# A preempted run sent its rejected rows again

**Found** by a model-made test of the commands at feae561. A row that lacked funds was paid on the second attempt, with the funds of a later row.

**Cause.** A new plan took every unpaid row for due, including those that its own command had passed.

**Fix.** Once a command has saved a request, its rejections stand. Of identical rows, the first get the rejections.

**Test:** `retries::preempted_run_has_the_outcomes_of_file_order`.
