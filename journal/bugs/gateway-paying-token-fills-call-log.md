# A paying token could fill the call log for all tokens

**Found** by a model-made reading of [the fix for read-only tokens](gateway-read-only-token-fills-call-log.md).

**Cause.** Every call is logged, also a refused or repeated one, and a full log stops all payments.

**Fix.** Of the last 256 MiB of the disk, a name may write only as much as it leaves. It then gets `overloaded` until the log is rotated or space is freed.
A fixed rate would refuse busy callers on an empty disk. A gateway with one paying name has no such limit, so that its `/ready` still fails when it cannot pay.

A start within those 256 MiB counts the lines at the end of the file again.

`fstatvfs` shows no user or group quota, so the free space is also bounded by `quotactl_fd`, which needs Linux 5.14, and by `RLIMIT_FSIZE`. Probing with `fallocate` was rejected, because it would take the last space from the gateway's databases.

**Tests:** `paying_token_leaves_space_in_the_call_log_for_another`, with a simulated disk size, and `token_that_fills_the_quota_of_the_call_log_leaves_space_for_another`. That one has a real `RLIMIT_FSIZE`, but a mock of the quota call: the development kernel has no quota format.
