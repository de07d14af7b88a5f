# Two slow exports still delay others' balances and runs

**Found** by a model-made test of [the queue for exports](core3-one-member-takes-all-waiters.md). With 2 million accounts and two unread exports, `balances` took 15.5 s instead of 0.9 s, and runs got 504 and 503, as at 8d311ee.

**Cause.** An export holds its permit for 45 s, and the client asks a second validator only after 15 s. The gateway predicts one run at a time. Each caller's share is half of `max_account_exports`, so a higher limit helps only against members with few exports each.

**Open.** No fix was built. The permits bound the memory of exports, so a third can start only if one is aborted or the bound is raised. An earlier abort would fail readers on slow links, and a higher bound only takes one more member.
A refusal alone would not help, since the client repeats an `overloaded` call on the same validator. A shorter hedge would repeat ordinary large exports.
A first attempt that does not queue, and moves on if refused, needs a new parameter in the API.

**Test:** the known failure `two_unread_exports_do_not_delay_a_third`. `two_callers_leave_an_account_export_for_another` shows only that the third caller gets its turn.
