# A repeated approval gave a second empty voting record

Found by a model-made review, and shown by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** Two validators voted after a restart, lost their disks, and repeated `approve` and `apply` while no peer ran. One height was saved twice.

**Cause.** The only record of the approval was in `data_dir`.

**Fix.** Approvals are also listed beside the validator key and the admin key. `approve` refuses a listed restart unless this `data_dir` has recorded
it too. A pending file in `data_dir` tells an interrupted approval from a lost disk.

**Cost.** One of the two keys must be in a writable directory. A member that loses `data_dir` and both lists, and reaches no peer, has nothing that
tells a repeat from a first approval.

See also [the lost host](restart2-lost-host-approves-again.md).

**Test.** `repeated_or_copied_approval_gives_no_second_empty_record_while_no_peer_runs`.
