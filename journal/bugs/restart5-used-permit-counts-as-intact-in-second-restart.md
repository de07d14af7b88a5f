# A used permit counted as an intact record in a second restart

Found by a model-made test of restarts at b2454a3.

**Symptom.** Validator 0 was intact but behind, 1 and 2 had lost their disks, and 3 held a later height and was absent. Only member 1 gave `--without-validator 3`, so the ledger waited.
After a second restart without the flag, it resumed and replaced that height, although member 2 had never consented.

**Cause.** Validator 1 had used its permit, so its record was complete. `approve` took that for an intact record, and validators 0 and 1 then made up `f` + 1.

**Fix.** A record that still has its `restart_permit`, which the epoch's first QC removes, yields only another permit: in `approve`, and at the start of a validator whose member has not approved.

**Cost.** `--without-validator` has to be given again for each restart.

**Test.** `used_permit_does_not_count_as_an_intact_record_in_a_second_restart`, and for the non-approver `used_permit_yields_only_a_permit_in_a_later_restart`.
