# A pending call to a retired account stopped a gateway on circuit 1

**Found by** a model-made tester. After a restart, the gateway exited at every start, and a file with one such row paid none.

**Cause.** Rules version 1 has no verdicts, so such a transfer made its whole request invalid. The gateway's stored calls are assumed to stay valid.

**Fix.** Once a restart has retired accounts, a batch carries their verdicts under every rules version, and the special case is gone.

**Test.** `transfer_to_a_retired_account_is_rejected_alone_on_circuit_1`.
