# A gateway's large files starved commands

**Found** by a model-made test of payment files at 62b6738. Consecutive files of 200 to 400 rows delayed an unrelated command by up to 34 s.

**Cause.** A file with over 320 row keys conflicts with every command, and the gateway signed its next file first.

**Fix.** Before it signs such a file, a gateway pauses for 400 ms in every third second of the ledger's time. The commands then took 0.1 to 2.3 s.

**Test:** `consecutive_calls_with_many_row_keys_leave_commands_a_turn` checks the pause. The delay was measured on a devnet.
