# `balances` waited for one lagging validator after another

Found by a model-made run with 133 of 400 validators sending junk proofs.

**Symptom.** One of four commands had no answer within its timeout of 16 s.

**Cause.** A read of all accounts is hedged after a quarter of its timeout, and the interval then doubles. So it called three random validators, at 0, 4 and 8 s.
A banned validator never reaches `--min-height`, and lets the call wait. All three are banned once in 27 commands, or in one of 7 runs with four commands.
This follows from the code: the run kept no record of the validators that were called.

**Fix.** The read first asks for a certificate of that height, which is hedged to three validators after 0.7 s. It then starts at the validator that answered.
A validator that shows the certificate and withholds the table still costs one long hedge delay.

**Test.** `read_of_all_accounts_starts_at_a_validator_that_answers`.
