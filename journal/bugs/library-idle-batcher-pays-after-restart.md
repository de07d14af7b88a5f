# A batcher that was idle during a restart paid on top of discarded results

**Found by** a model-made tester.

**Symptom.** A program saved a transfer, was idle while a restart discarded it, and then submitted 50 calls. All were saved, with no sign that the first result was void.

**Cause.** The batcher checked only the epochs that its client knew, and an idle client learns none. A request without keys names no timeline, so validators accept it.

**Fix.** After 5 s without a request, the batcher asks the validators for their epochs before it signs. A restart takes longer than that.

**Cost.** Such a request waits for one round trip to a majority of a sample, and for 0.5 s at most. If they do not answer in that time, it is signed as before: refusing it would turn every outage into an error.
A request that was signed before the restart can still be saved after it.

**Test.** `batcher_reports_a_result_or_sends_nothing_after_its_heights_are_discarded`.
