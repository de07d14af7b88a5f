# A frozen member's gateway stayed ready

**Found by.** A model-made test of the clients at 9e58f39.

**Symptom.** `/ready` was 200 while every call got 504.

**Cause.** Readiness checked only that the transfer key was current.

**Fix.** It also fails, and says so, while the member is frozen.

**Test.** `gateway_of_a_frozen_member_is_not_ready`.
