# One faulty witness made a search of pruned heights run without end

**Found** by a model-made tester, in the change that added witnesses. Only the own validator kept the heights. Another answered each page with an empty one that ended one index after its start, and `feed --reference` ignored its `--timeout`.

**Cause.** A part of the own validator's page that any one witness confirmed became the result. The vote after a contradiction had the same fault, because the own validator's page supports each of its prefixes.

**Fix.** A part is the result only if more witnesses give a page than have pruned it, in the vote too. A first version never let the vote shorten a page. The tester saw that a faulty own validator could then retract a false page to a true prefix, and have the whole of it accepted. Witnesses that did not confirm are asked last, so in a large committee the next page gets others. Changing only that order would not help with four validators, where all are asked.

**Cost.** If at least half of the witnesses that answer have pruned a page, the part beyond the others' pages rests on the own validator.

**Open.** A faulty witness can still shorten pages while no correct one answers at all.

**Tests:** `pruning::faulty_witness_does_not_shorten_a_page_that_the_others_have_pruned_or_do_not_serve` and `contradicted_page_of_the_trusted_validator_is_replaced_by_the_proved_one`.
