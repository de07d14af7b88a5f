# A run of release 1 paid its first rows again on another host

**Found** by a model-made tester at 798aa2b0. The command that had finished the run, with `--repeat`, was repeated on a host without the journal.

**Cause.** Only the journal makes those payments rows of the run. Elsewhere they were outside it, which `--repeat` waives.

**Fix.** The run's id derives from its first request's id, so any host recognizes it among the payments of release 1, and refuses it without the journal. A count in the run's header would have missed the runs that 0.5.0 continued. A run whose first request paid nothing is not recognized.

**Test:** `compatibility::resemblance::run_of_release_1_is_refused_on_a_host_without_its_journal`.
