# An empty directory at `archive_dir` hides the archives from a restart

**Found** by a model-made test of [the refusal of an absent directory](restart10-absent-archive-directory-passes-restart.md). A validator started while its archive volume was not mounted, and created `archive_dir`. `approve` then discarded archived heights without consent. A mount point at that path has the same effect.

**Cause.** Only `data_dir` and the archives record that there are archives, and the restart follows the loss of `data_dir`.

**Open.** No fix was built. An empty directory is also the ordinary state of a new host, so refusing it would stop every such member. The discarded heights stay in the archives.

**Test:** the known failure `restart_is_refused_while_an_empty_directory_hides_the_archives`.
