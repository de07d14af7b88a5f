# `/v1/runs` reported ids as paid that it had never paid

**Found** by a model-made tester at 798aa2b0. April's standing order, with a new strict id, was posted under March's key. It got 200 with March's result.

**Cause.** A call's content digest omits the ids of its rows.

**Fix.** The gateway compares the file's ids with those that its payment index has at the saved position, and answers 409 if they differ. The digest stays, since a new one would make every earlier retry a conflict.

**Test:** `payments::duplicates::retries::saved_key_of_a_gateway_conflicts_with_other_ids`.
