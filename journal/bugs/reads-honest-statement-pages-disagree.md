# Two honest validators cut a statement into different pages

**Found** by a model-made tester at 798aa2b0. A reader whom two validators admitted got no statement of 330 large heights.

**Cause.** A page ends at a limit on work, and the owner's validator charges nothing for its own log. The client compared whole pages.

**Fix.** If equal pages are impossible or take over 2 s, the client accepts the longest page that f + 1 answers equal or continue. That covers feeds and searches too.

**Test:** `statement_is_read_from_two_validators_that_end_its_pages_differently`, `prefix_is_the_longest_that_enough_answers_continue`.
