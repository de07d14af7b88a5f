# The call log lacked the result of a caller that left

**Found by.** A model-made test of the gateway at 9e58f39.

**Symptom.** Five payments whose connections closed had no `saved` line.

**Cause.** The handler wrote the result, and was dropped with its connection. Nothing wrote one after a 504 or a restart.

**Fix.** A submission's handler moves to a task of its own when it is dropped. One task for each key waits after a 504, and for each call that a start
resumes. A failed write of the log is now reported on standard error at once.

A model-made test of that fix found no line for a call that executed after its token was revoked. The task now also outlasts an abandoned call's request.

**Cost.** A stored call also holds its token's name and its key.

**Test.** `result_is_logged_after_a_disconnection_a_timeout_or_a_restart`.
