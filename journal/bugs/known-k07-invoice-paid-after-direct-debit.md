# A file paid an invoice that its creditor had debited

**Found** by a model-made tester at 798aa2b0. The debit had the row's payee, amount and reference.

**Cause.** The search and its fallback covered only the transfers that the member had signed.

**Fix.** Both include debits under the member's grants, as payments without a key. Validators rebuild their own index, and a host of 0.5.0 checks again the heights that it had found free of programs' payments.

**Test:** the cells with `Debit` in `payments::duplicates`.
