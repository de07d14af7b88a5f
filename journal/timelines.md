# Timelines

**Problem.** Disaster recovery reuses height numbers. Key caches, payment indexes, profiles, feeds and statements each detected that differently, and four bugs remained:
a stored cursor skipped transfers, a statement mixed two histories with equal balances, a profile waited for a height of an epoch that no longer existed, and a cache of such an epoch deleted all of its pruned payments.
All stored too little: nothing, an epoch number, or the digest of one epoch. None can say *where* two histories part if one restart has replaced another.

**Design.** A timeline lists the restarts behind a height, each with its last unchanged height. Two timelines share everything through the lowest height of the restarts that they do not share.
`Timeline::find_common_height` is the only comparison.

| Representation | Verdict |
| --- | --- |
| The digest of the last restart | Rejected: if that restart was replaced, its height is lost. An earlier attempt guessed it, and paid a key twice |
| The whole list | Rejected: a cursor would grow without bound, and the types that carry it are `Copy` |
| The last four, with the oldest standing for all earlier ones | Kept. It is exact unless the timelines differ by four restarts, and then errs towards a lower height |

A first draft put the timeline into `Cursor`. That type is ordered, so a cursor with a suffix would have sorted after the entry at its own position, and skipped it. `PageCursor` is a separate type without an order.

A timeline that continues the reader's own is not a fork: the reader is behind. Treating it as one would let validators without their data make a host delete its payments.

**Checked** by a model over 2,000 random trees of up to 13 restarts, with the contents of every height as ground truth. The comparison that ignores a replaced restart, which is the earlier attempt, fails it.
The model covers the comparison. Its consumers have end-to-end tests of single cases.

**The list of accounts** was missed at first: its cursor was an account number, and the gateway's cache of the list was keyed by height alone. Both now have the timeline.
The cursor is always text. A number that became text only after a restart would break typed clients during a disaster. `min_height` has no timeline, because a discarded one only delays a read.

**Kept.** Ids of format version 4 have no timeline. One that is on the chain converts exactly; another still empties its cache. A header that a restart certifies is recognized by its digest, which a cursor lacks,
so a stored cursor at such a height is refused although its entries were kept. That costs a repeated read.

**Known failure.** `stored_cursor_resumes_after_a_restart_that_certifies_its_height`.
