# A member's window, in cost

## Problem

Offered 100,000 single-transfer requests a second, 100 validators took up to 22 s, replaced an honest leader, and left a tenth without a result.
Only the batcher had a window, and it counted operations, although a request of one transfer takes as much of a batch as five.
A batcher's accepted transfers also waited 7 to 19 s at the start of an overload ([sustained-overload.md](sustained-overload.md)).

## Design

Only an unsigned operation can be refused for good. So the window, its queue and its refusals are one type, `SendWindow`, in front of the signature.
