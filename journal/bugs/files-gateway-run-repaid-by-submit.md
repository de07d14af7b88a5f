# One name paid once at `/v1/runs`, and again with `submit`

**Found** by a model-made tester at 798aa2b0. A rent with `repeat` was retried through the other interface, in either order, and was paid twice.

**Cause.** Runs and keys were separate namespaces, and neither check looked at the other.

**Fix.** The index finds commands and gateways' files by their keys. The shared check refuses a run whose name is such a key, and a key that names a run. The keys of `/v1/transfers` are in no index, so a repeat reads the keys of the programs' payments that equal its first rows.

**Test:** the cells with `RepeatWithName` in `payments::duplicates`.
