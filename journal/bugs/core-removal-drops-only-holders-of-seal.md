# A removal halted the ledger if only the removed validators had its seal

Found by a model-made test of the protocol core at 9e58f39. A model-made review had noted that a removed validator never starts again.

**Symptom.** Two of six validators were removed. The other four were killed after their finality votes, before they had stored the seal. They
then waited one height below it for good.

**Cause.** They learned the seal's certificate from the removed validators, and closed their links to them. The seal's proof was on no other
disk, and a new one needed a quorum of the old committee. A removed validator that had crashed did not even serve the certificate.

**Fix.** The chain holds a seal's whole batch, so a validator that has its parent proves it again if no peer supplies it. Every validator
that signs a seal has its parent on disk. A validator that the last seal removed starts, and serves the chain, until more than a third of the
new committee has that seal.

**Cost.** Such a validator keeps running while it reaches too few peers. Its links are still closed at the seal, so if none of the remaining
validators has signed the seal, they can lack earlier heights too. That takes the removal of a quorum in one change, or further lost disks.

**Test.** `ledger_resumes_if_only_crashed_and_removed_validators_have_stored_their_seal`.
