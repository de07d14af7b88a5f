# A validator that caught up across a seal was banned for a valid request

**Found by** a model-made tester. A paused follower resumed after a member had joined, forwarded a grant to that member, and a peer that lagged too banned it.

**Cause.** Admission verifies a request in the latest epoch, and the replica may be in an earlier one. `accepts_request_of` was written for the other direction, in which a request's form stays valid.

**Fix.** It also checks the form, so the validator answers `not_ready` until its replica has reached the seal. That covers new members and every new rules version, for forwards, merges and reports alike.

**Test.** `reference_of_over_35_characters_needs_rules_2`.
