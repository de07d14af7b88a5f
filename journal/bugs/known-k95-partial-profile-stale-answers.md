# With a partial profile, one slow validator made a gateway deny a paid key

Found by a model-made tester.

**Symptom.** A gateway that listed only its own validator answered 404 for paid keys, and served old balances.

**Cause.** The confirmation of the latest height trusted half of the listed validators.

**Fix.** A poll needs a full quorum. With fewer URLs, or if too few of a partial list answer, the client saves a placeholder.

**Test.** `barrier_of_a_client_with_one_url_saves_a_placeholder`.
