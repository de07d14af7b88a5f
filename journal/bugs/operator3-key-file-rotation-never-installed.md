# An offline rotation left the retired key in its `--key-file`

**Found by** a model-made test of the operator's commands at feae561.

**Symptom.** After `rotate-key --key-file PATH --output FILE`, `change apply` exited with 0 and left the new key in `PATH.new`. The claim of an admin key under notice failed with that flag.

**Cause.** Both looked only at the default paths.

**Fix.** `rotate-key` records the path beside the profile, under the new key's id. The change file cannot hold it, because other members handle that file. A claim is signed with the pending key of `--key-file`.

**Test.** `offline_rotation_installs_the_key_in_its_key_file`.
