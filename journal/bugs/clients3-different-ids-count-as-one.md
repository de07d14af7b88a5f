# Different ids counted as one

**Found** by a model-made test of the commands at feae561. `SET-100002` was refused after `SET-100001`, and `--skip-paid` dropped `FCR-15` after `FCR+15`.

**Cause.** `set` abbreviates a month, whatever numbers follow. Ids were compared without letter case and punctuation, and such a match counted as exact.

**Fix.** A month's name makes a text unstable only beside the numbers of a date. An id with another text only refuses a row. It is new if the references
differ too, and the ids differ in a sign or in the case of a token's last letters. Accepting every respelled id with another reference was tried first, and then
every token of mixed case. Both paid a retyped id again, such as `PayRun17` after `PayRun-17`.

A Portuguese spreadsheet reads `OUT-17` as a date, but writes no month in capitals. So ids with one such prefix form a series, whose members are different payments.
Counting them as stable instead would pay `43009`, the serial number of `OUT-17`, again.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents` and `next_id_with_the_prefix_of_a_month_is_paid`.
