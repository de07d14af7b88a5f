# The last contributor to genesis can choose the first leaders

**Found by** a model-made reading of the protocol.

**Symptom.** A member that has seen all other contributions tries nonces until the leader order has a run of its accomplices. Each adds one term to the bound on delay. With a third of the members, each further leader triples the search.

**Cause.** The order is a function of the genesis root.

**Open.** No fix keeps the ceremony's commands. Every member assembles the same genesis offline from the contributions and the accounts, so the last contributor can compute any order that follows from them.

| Option | Verdict |
| --- | --- |
| Hash other fields of the contributions | The last member chooses its keys and name too |
| Hash no contribution | The order is then known before the members choose their indices, so accomplices need no search |
| Commit to each contribution first | Adds a round to the ceremony |
| Change the order with the chain | Leaders can search in every epoch, and it changes the protocol of running ledgers |

**Test.** The known failure `last_contributor_cannot_choose_the_first_leaders`.
