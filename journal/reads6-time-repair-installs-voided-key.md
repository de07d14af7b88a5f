# `--replace-key` accepts a voided key file when clocks differ (open)

**Found by** a model-made test of [an earlier fix](epochs6-restart-installs-voided-key.md).

**Symptom.** A member rotated its key while all clocks were an hour ahead. The restart that repaired the time installed the key of a file that this rotation had voided. A voided file from a host whose clock is ahead passes too. A valid file from a host that is behind and has no cached epochs can be refused.

**Cause.** `read_key_replacement` compares the file's time and the local time with the timestamps of the epochs.

**Why it is open.** The sequence number alone cannot decide. A new host cannot read it from a halted ledger and writes 0, as does a file from before the member's first change, so that test would refuse the recovery of a lost host. A fix needs a new field in the file, which says whether validators confirmed the number. That was not tried.

**Test.** `restart_refuses_a_voided_key_from_a_host_whose_clock_is_ahead`, a known failure. It advances the time in the file.
