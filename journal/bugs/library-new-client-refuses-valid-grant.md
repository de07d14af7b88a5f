# A new client refused every grant after a change of rules

Found by a model-made tester.

**Symptom.** It said that the ledger has rules version 1, and retries did not help.

**Cause.** It checked against the epochs that it knew, and a local refusal fetched none.

**Fix.** A refusal that a later epoch could lift is repeated after a quorum has confirmed the latest epoch.

**Test.** `new_client_follows_a_change_of_rules_and_outlives_another_members_key`.
