# A bind-mounted tokens file hid a revocation

**Found** by a model-made tester at 798aa2b0. The revoked token kept paying in a container that mounted the single file.

**Cause.** `token revoke` renames a new file over the old one, and the mount keeps the deleted inode.

**Fix.** A file without a link is invalid, with the cause in the log. That holds for both token files, the TLS files and the readers of `node.toml`. An editor that keeps the old inode as a backup is not detected, so the manual says to mount the directory.

**Test:** `revocation_that_a_mounted_file_hides_admits_no_token`.
