# A restart does not void a key file from after its proposal

**Found** by a model-made test of [an earlier fix](keys9-restart-voids-no-key-file-of-its-halt.md), at dc6562b. A member wrote a key file between a restart's proposal and its installation. A later restart installed that key.

**Cause.** The epoch chain has the time of a restart's proposal, but not of its installation.

**Open.** No fix was built. The proposal's expiry bounds the installation, but counting from there would refuse the valid files of new hosts for a week after each restart.

**Test:** the known failure `key_that_a_restart_installs_voids_a_file_from_after_its_proposal`.
