# An expiry chose the archives of a discarded restart

**Found by** a model-made reading of archives at 8d311ee, and reproduced with two restarts of release 2, the second with `--valid-hours 24`.

**Symptom.** `history verify` of a directory with the archives of both passed, with the header of the discarded history.

**Cause.** Such restarts have no time, so their [expiries ordered them](archives-of-repeated-restarts.md).

**Fix.** A reader refuses the directory, and names a file of each restart, if only the expiry would make it adopt one. A validator or profile that knows that restart, or one with a time, reads it as before.

**Cost.** Other readers need the discarded archives moved away, also if the expiries are in the right order.

**Test.** `expiry_does_not_choose_between_the_archives_of_two_restarts_of_release_2`.
