# The last contributor to genesis can choose the first leaders

**Found by** a model-made reading of the protocol.

**Symptom.** A member that has seen all other contributions tries nonces until the leader order has a run of its accomplices. Each adds one term to the bound on delay. With a third of the members, each further leader triples the search.

**Cause.** The order is a function of the genesis root.

**Open.** No fix was built. Hashing other fields does not help, because the last member chooses its keys too. A commitment to each contribution adds a round to the ceremony. An order that changes with the chain lets leaders search in every epoch, and changes the protocol of running ledgers.

**Test.** The known failure `last_contributor_cannot_choose_the_first_leaders`.
