# A correction in the whole file was still paid twice

**Found** by a model-made test of payment files at b2454a3. A rejected row was corrected to equal a paid one. It was paid if that one was in a later request, or if two fields had changed.

**Cause.** [The first fix](files-whole-file-correction-not-compared.md) compared only payments up to the last rejection, and only rows that kept two of three fields.

**Fix.** If the file lacks a rejected row, every row that the run has not sent is compared with all its payments. Equal rows are counted, so the correction of one of two is detected.
The cost: if a run was interrupted and is also corrected, an unsent row that resembles a paid one needs `--repeat`, because the ledger cannot tell it from the correction.

**Test:** the clerk tests in `corrections.rs`.
