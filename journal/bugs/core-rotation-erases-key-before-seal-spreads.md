# A rotation erased the old key while one validator had the seal

**Found by** a model-made test of the validator at 9e58f39.

**Symptom.** The leader lost power just after `rotate-key --key validator` returned. The others stayed in the old epoch, for which the member no longer had a key, and the ledger halted.

**Cause.** The command returned on the first validator that showed the seal.

**Fix.** Every change, and every replacement of a key file, waits until `f` + 1 validators report the seal's height as durable. Until then both keys stay on disk, and a validator starts with whichever its peers' epoch names. A profile with only some URLs waits for at most half of those. The cost is at least one more round trip for each change.

**Test.** `old_key_stays_until_more_than_a_third_of_the_validators_have_the_seal`.
