# Six halts from the protocol review

A model-made review found six ways in which faulty validators stop the ledger. Each has a test in the simulator's `review.rs`.

| Fault | Rejected | Chosen |
| --- | --- | --- |
| A certified branch did not fit among the detached batches | A larger limit, which a flood still displaces | The ancestors of the certified and the proposed tip are never evicted |
| An unchecked batch left a key in the key window | Only repairing the revert, which leaves the mempool and usage open to unsigned requests | A `Validated` event, in order of height. Provers still start at `Appended` |
| A TC of 250 groups took 122 ms to reject | Workers, which move the cost. One group: each hidden QC that a faulty validator reveals would cost the leader a round trip, and every stored TC of two groups would be lost | At most 4 groups. A stored TC with more is dropped, and its round times out again |
| Proofs of a reverted batch filled the inbox | Dropping them at the revert, which leaves other ways to fill it | One reserved proof per batch of the chain. The longest queue loses a spare |
| A power loss put the certified tip beyond the window | Either fix alone: old voting logs may already be in that state | Votes count from the durable height, and a certified branch may be twice as long |
| A relay was charged for shards of a term that only it knew | Not charging later terms, which anyone could claim without a signature check | The relay announces the term before its first shard |

`checked_height` is bounded in the mempool and not in the key window, because an audit replays old histories through the key window, and they may hold such a request.

## A wrong guess about old timestamps

The lower bound on a timestamp is a condition of the vote. A new leader never inherits an uncertified batch, so it seemed that no leader could be stuck with
one. But after a pause of 9 s a leader's *own* batch was too old, the leader did not propose it, and followers that had missed its broadcast had nothing to complain of.
The ledger stalled on 2 of 3,000 seeds with 3 validators. The leader now proposes such a batch anyway, gets no QC, and is replaced. All 3,000 pass.
Bounding only the tip's timestamp would avoid the change of leader, but on an idle chain a faulty leader could then backdate requests behind one fresh empty batch.
