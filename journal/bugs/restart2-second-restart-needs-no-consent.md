# A second restart of one epoch discarded the first without consent

Found by a model-made test of the first repair of restarts, at da6f048.

**Symptom.** Two validators saved a height under a restart and lost their disks again. They approved another restart after the same height, and that
height was saved twice.

**Cause.** Only the height of the earlier approval was compared, although the heights after it were unknown.

**Fix.** A listed restart that the proposal omits needs consent, unless this `data_dir` recorded it and so knows what followed. A validator also lists
a restart that it has only installed.

**Test.** `repeated_or_copied_approval_gives_no_second_empty_record_while_no_peer_runs`.
