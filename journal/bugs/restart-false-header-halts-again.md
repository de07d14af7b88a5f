# A proposer's false header halted the restarted ledger

Found by a model-made review of the first repair of restarts, at feae561.

**Symptom.** Members without the proposal's finalized height approved an unfinalized header with a false lane table or history root. No validator can continue from it.

**Cause.** Both derive from the previous state, which only the proposer had.

**Fix.** A proposal with unfinalized heights carries the accounts, the lane table and the history entry of its finalized height. Each approver checks them against that
certificate, and derives every header. The partial check for members without a disk is gone. `approve` also refuses a proposal that is dated over 60 s ahead, since
that time orders conflicting restarts.

**Cost.** Such a change file grows by 20 bytes for each account, and shows every balance.

**Test.** `member_without_a_disk_refuses_a_false_lane_table_history_root_or_time`.
