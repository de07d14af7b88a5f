# Revoking one member's key stopped the others that shared its client

Found by a model-made tester.

**Symptom.** Their transfers ended as `Unknown`.

**Cause.** A client has one access key, that of its last signer.

**Fix.** Once that key is retired, the client takes any current key of its keyring.

**Test.** `new_client_follows_a_change_of_rules_and_outlives_another_members_key`.
