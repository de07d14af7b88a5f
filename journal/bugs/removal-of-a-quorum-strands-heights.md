# One change could remove every validator that held the last heights

Found by a model-made review of [the repair of removals](core-removal-drops-only-holders-of-seal.md).

**Symptom.** By reading: three of four validators finalize their own removal while the fourth lags. Its links to them close, and it cannot fetch the seal's parent.

**Cause.** Only the new committee's quorum was checked.

**Fix.** Commands and validators refuse a change unless a quorum of the remaining validators is more than the old `f`. An honest one of them has then signed the seal,
and holds its parent. Earlier seals still verify. Keeping the links open was rejected, because the removed members may switch off their machines at once.

**Cost.** Four validators can remove two in one change, and 400 can remove 200.

**Test.** `one_change_does_not_remove_all_validators_that_may_have_signed_its_seal`.
