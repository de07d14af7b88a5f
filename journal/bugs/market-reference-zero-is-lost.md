# The reference "0" was lost, and a search for it found other transfers

**Found** by a model-made tester at 798aa2b0. The payee read `null`, and its search had listed a transfer without a reference before the payment.

**Cause.** The ledger stores no reference as the number 0.

**Fix.** `/v1/transfers` refuses "0" unless its key is used, and a search for it finds nothing. Storing it as text would have changed the digests of saved calls. Commands and files still read 0 as no reference, and CSV statements print it.

**Test:** `payments::duplicates::retries::reference_0_is_refused_in_a_new_call_and_finds_no_transfer`.
