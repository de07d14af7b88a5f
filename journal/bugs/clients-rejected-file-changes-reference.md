# A file of rejected rows changed a reference

**Found** by a model-made tester of the clients at 798aa2b0. A row with the reference `="4711.00"` was rejected. Its corrected file of rejected rows paid it with the reference `4711`.

**Cause.** The file has the bare text, which the reader takes for a spreadsheet's number.

**Fix.** A reference that the reader would change is written as a text formula. One that also needs an apostrophe keeps only that, and may lose spaces around it.

**Test:** `payments::rejected_file::rejected_row_keeps_a_reference_that_resembles_a_number`.
