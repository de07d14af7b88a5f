# A last id without a line ending

## Problem

A file without a final line ending is ordinary. If its last column is `id`, it may also be cut inside that id, and pass both control totals. `rent_47` and `rent_4711` are two strict ids, so the complete file paid that row again.
The first fix made such an id not strict. That refused the last rent of every month for a program that joins its lines.

## Decision

The id stays strict. Two rows with strict ids are compared by rules 2 and 3 only if one id may be a truncation of the other, and their references are equal. The ledger has only a fingerprint of an id, so the two orders differ:

| Paid first | Known | The second is refused if |
| --- | --- | --- |
| The file that may be cut | Its id's fingerprint, length and that it may be cut | That id is a prefix of the new one |
| The complete file | Its id's length | The new id may be cut, and is shorter |

The first case is the truly ambiguous one. The second also refuses `rent_may` after `rent_april`, if all else in the two rows is equal. Ids of a fixed width, and counters, are never shorter than an earlier one.
Release 0.5.0 recorded no length, so its payments match such a row for 65 days. For that long, the last id of each of its requests [counts as possibly cut](bugs/upgraded-index-lacks-truncated-id.md).

`--skip-paid` counts such a row as paid only if the earlier file ended in the same id. Otherwise it holds the row, since `rent_12` may have been cut to a paid `rent_1`.
If the paid file itself ended in `rent_1`, the cut row has the bytes of a repeat of that row, and counts as paid. Holding it would hold that row in every repeat by a program that joins its lines, so this is a limit.

| Option | Why not |
| --- | --- |
| The length in the annotation's byte `is_strict` | It costs nothing, but 0.5.0 could no longer decode the annotation. A host of that release would then pay the id again under `--repeat` |
| Only the first order, which needs no lengths | A cut copy of a paid file would pay its last row again under `--skip-paid` |
| A fingerprint of each prefix | It would end the needless refusals, for several bytes per character of every id |
| Lengths only in files without a line ending | The complete file usually has one |

## Cost

A request with strict ids has one more call without operations for each 16 rows, whose key holds their lengths. Earlier releases ignore those calls. A request of `submit` then holds about 6% fewer rows.
A check makes one more query of the index for each strict id.
