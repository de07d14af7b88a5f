# A check missed a payment that `/v1/transfers` had finished

**Found** by a model-made tester at 798aa2b0. The own validator was 1 s behind. A file or `transfer` paid the invoice again.

**Cause.** The check ended at the height of an ordinary read, and a program's payment takes no lock.

**Fix.** A check that is compared with programs first has a quorum confirm the latest height.

**Test:** `coverage::check_sees_a_payment_of_a_program_that_its_validator_lacks_at_first`.
