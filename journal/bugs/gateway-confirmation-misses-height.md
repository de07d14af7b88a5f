# A confirmation that a key is unpaid could miss the newest height

**Found by.** A model-made reading of the gateway's refusals. It was never seen on real processes.

**Symptom.** A gateway could give 404 or 403 for a key that another had just returned as saved.

**Cause.** It reads the ordered heights of a quorum, but a validator published its status only every 10 ms, and could vote in between.

**Fix.** The validator publishes a new ordered height before it routes any output of the replica.

**Cost.** One look-up of that height for each output, which was not timed.

**Test.** `status_shows_a_height_before_its_receipt_leaves`. The race needs a height to be ordered, saved and answered within one interval, so the crate's
unit tests lengthen that to 3 s.
