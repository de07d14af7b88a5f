# The first file of a member that had only received was refused after pruning

**Found** by a model's reading of the code at 8d311ee, and reproduced on the mock ledger.

**Cause.** One chain holds a member's sent and received transfers. Of its pruned links, a page proves only the last height and time.

**Open.** Empty lanes would show that no command or gateway had paid. But a program without keys, and release 1, leave no link in a lane, so accepting that would pay their
invoices twice. Telling the two apart needs a count of each member's requests in the certified state, which is a change of the protocol. The refusal names the date and the flag.

**Test:** `recurring::first_run_is_paid_after_only_received_transfers_were_pruned` is a known failure.
