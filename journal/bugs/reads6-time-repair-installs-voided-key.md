# `--replace-key` accepted a voided key file when clocks differed

**Found by** a model-made test of [an earlier fix](epochs6-restart-installs-voided-key.md).

**Symptom.** A member rotated its key while all clocks were an hour ahead. The restart that repaired the time installed the key of a file that this rotation had voided. A voided file from a host whose clock is ahead passed too, as did one of an earlier build.

**Cause.** `read_key_replacement` let the file's time override its sequence number, and ignored the epochs that were ahead of the proposer's clock.

**Fix.** The file's sequence number must reach the member's latest. A file that was written while a voting quorum confirmed the epoch has no time, so no clock matters. A file without a number counts as number 0.

**Open.** A new host cannot read the number from a halted ledger. Its file has a time, which can stand in for an outdated number unless it is in the future. So a file that was written while no quorum voted, on a clock that was ahead past the member's next key change, still passes. It equals the valid file of a new host, so no rule on the file tells them apart. Refusing both would stop the documented recovery of a lost host for every member that has ever changed a key.

**Cost.** The valid file of a host without current epochs is refused if its time is in the future or before the member's last key change. The error says to copy `epochs-*`, after which no clock matters.

**Tests.** `restart_refuses_a_voided_key_from_a_host_whose_clock_is_ahead`, `restart_takes_a_key_from_a_new_host_with_a_wrong_clock_and_copied_epochs`, and the known failure `restart_refuses_a_voided_key_from_an_earlier_halt_and_a_clock_that_was_ahead`.
