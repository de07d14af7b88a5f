# A second proposal cancelled the archive evidence of a member that refused the first

**Found** by a model-made test of restarts. The second restart was proposed from a `data_dir` that had installed the first, and the member approved it without `--discard-through`.

**Cause.** Archived heights that any kept restart had discarded did not count, although this member had not accepted that restart.

**Fix.** The archives are also compared with each kept restart that is neither in the member's `data_dir` nor in its `approved-restarts-*`.

**Cost.** A member that has lost both records, but kept the discarded archives, must give its consent again.

**Test:** `archived_height_needs_consent_if_only_other_members_accepted_its_loss`.
