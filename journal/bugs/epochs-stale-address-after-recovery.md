# Clients kept calling a lost host

**Found by** a model-made test of key rotation and membership at 9e58f39.

**Symptom.** A validator that had moved was set up again at its genesis address. Clients still called the lost host.

**Cause.** A validator compared its record with its configuration only at the start, before peers returned the old record. A client also kept a published URL after the validator had withdrawn it.

**Fix.** The comparison runs after every change of the address book. A validator with a later key than its genesis key always publishes a record. A client returns to its configured URL when the record has none.

**Test.** `validator_withdraws_the_address_of_its_lost_host`.
