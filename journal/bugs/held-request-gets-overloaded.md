# The repeat of a held request got 503 `overloaded`, and then executed

**Found** by a model-made tester, in 108 of 715 repeats under a flood. The library takes no refusal as final, but another client may.

**Cause.** For 100 ms after the replica refuses a member, admission repeats that refusal before the signature check. It did not know which requests the replica holds.

**Fix.** The replica thread reports each accepted request, and admission passes on their repeats. It drops those that are expired or finalized whenever their number has doubled. If over 32,768 remain, it forgets them all,
and passes on every request that expires no later than one of them.

**Cost.** One uncontended lock for each accepted request, and a few MiB at most. Neither was measured.

**Test:** `repeat_of_a_held_request_is_pending_while_its_member_is_overloaded`.
