# Different ids counted as one

**Found** by a model-made test of the commands at feae561. `SET-100002` was refused after `SET-100001`, and `--skip-paid` dropped `FCR-15` after `FCR+15`.

**Cause.** `set` abbreviates a month, whatever numbers follow. Ids were compared without letter case and punctuation, and such a match counted as exact.

**Fix.** A month's name makes a text unstable only beside the numbers of a date. An id with another text only refuses a row. It is new if the references
differ too, and the ids differ in a sign or in the case of a token's last letters. Accepting every respelled id with another reference was tried first, and then
every token of mixed case. Both paid a retyped id again, such as `PayRun17` after `PayRun-17`.

**Open.** `OUT-18` still needs `--repeat` after `OUT-17` with the same payee and amount and no reference: a Portuguese spreadsheet reads both as dates, so either may be a rewritten id.

**Test:** `retries::ids_of_every_row_and_script_decide_before_contents`. `next_id_with_the_prefix_of_a_month_is_paid` is a known failure.
