# A validator without `/proc/meminfo` only voted

**Found** by a model-made review, and reproduced with a devnet under `mount -t proc -o subset=pid`, which is what systemd's `ProcSubset=pid` does.
Its validators logged `too little memory` with `limit_mib=0`, and left batch proofs and aggregation to others. A ledger of only such hosts has no prover.

**Cause.** `sysinfo` reports a total of 0 when it cannot read that file, and the validator took it as its limit.

**Fix.** A total of 0 means that the limit is unknown, so the configured threads stay.

**Test:** `memory_limit::tests::unknown_memory_size_is_no_limit`.
