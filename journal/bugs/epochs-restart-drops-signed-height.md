# A restart dropped a saved height that both intact validators had signed

Found by a model-made test of epochs and restarts at 9e58f39.

**Symptom.** The leader's site was destroyed just after a gateway had answered 200. The two other validators had stored and signed the batch, but its
certificate had not reached them. The restart ended one height lower, and that height was finalized again with another batch.

**Cause.** `propose` and `approve` read only the finalized history, and ignored the voting log.

**Fix.** A proposal carries the batches that the proposer's highest QC orders, with that QC and new proofs. Each approval carries finality votes for
their headers, so `apply` forms ordinary certificates and no verifier changes. The voting log keeps the QCs of its batches, and an early vote stores the batches of its lock.
Doing so for every finality vote failed the simulated burst on circuit 1, with a late p99 of 1.66 s against 1 s.
`approve` refuses a proposal that omits what its own log may have saved. Two other designs were rejected on
paper. A header that only admin keys sign would be a second kind of certificate in every receipt and archive. Carrying only signed headers fails if
the only survivor with the deciding QC has not signed yet, while another has signed a competing batch. Without the QC, a faulty proposer could have
forged requests certified, because the proof does not check their signatures.

**Cost.** `propose` rebuilds the accounts and proves each unfinalized batch, and the change file holds the proofs. An approver without the state
cannot check a header's lane table or history root. A validator that signed a committed batch while it lagged may hold no QC whose batches it has. It
then cannot propose the batch, and refuses a lower restart without consent.

**Test.** `restart_keeps_saved_transfers_whose_certificates_are_lost`, `restart_keeps_a_saved_revocation_whose_certificate_is_lost`,
`restart_after_a_random_disaster_keeps_every_transfer_that_a_disk_or_backup_holds`, and in the model check
`two_intact_validators_approve_some_restart_and_none_that_loses_a_saved_batch`.
