# A cut-off validator served discarded history, and `submit` paid twice

**Found by** a model-made tester. After a restart without it, the own validator answered statements and searches from its old heights, which satisfied `min_height`.

**Cause.** Unproved reads named a height, but no timeline.

**Fix.** The transport sends the client's timeline with every call, and a validator or mirror that lacks one of its restarts refuses each read. A validator of an earlier release ignores the header.

**Test.** `validator_that_lacks_the_restart_answers_no_search_from_its_discarded_heights`.
