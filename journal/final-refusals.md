# When a gateway may refuse a key

**Problem.** No key executed twice, but model-made trials got 136 answers of 403 and 12 of 409 for calls that the ledger executed.
A gateway that was cut off stayed ready and gave 404 for saved keys. A rebuilt cache paid a 34-day-old key again, and tokens shared
one key space. Each of these answers came from local state.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a gateway know that its cache is complete? | It reads the ordered height from the status of a quorum, and waits until its cache has reached each. One round serves all who wait, and rounds are 1 ms per validator apart | A sample of 16: with a third faulty and another third cut off, 11 of them miss every correct voter about half of the time. A batch with a later timestamp: it needs 2 s for clock drift, and makes batches on an idle ledger. One validator's newest height, which was the bug |
| Who waits for that? | Each caller, after the sender has refused its call | The sender: it would block the token's queue, and a retry that joins during a round would get an answer older than its question |
| When is a daily limit final? | When the ledger's sum alone excludes the call. A request that was signed on a lower sum conflicts on the guard key. In a day's last 2 minutes the answer is `request_expired`: a model-made check paid a refused call through a gateway whose clock was 30 s ahead | Counting calls that are only planned. Recording each refusal on the ledger: a request needs an operation, and the guide lets a caller correct a refused call under its key |
| Which day does a call count against? | That of the gateway's clock, with an expiry between 120 s after the day's start and its end. A request executes only in the 120 s before its expiry, so the ledger's timestamp is on that day. This also removed the wait for refusals in a day's first 2 minutes | The clock alone: a gateway 25 s ahead paid 4 under a limit of 3 on one day of the ledger, and three days' limits could meet on one. The day of the last verified header: an idle ledger has only an old one, and the call would need a new annotation for each signature |
| Readiness | Any one validator has reported a quorum within 3 s | A quorum's reports each second: 160,000 calls a second at 400 members. The age of the last batch: an idle ledger has none |
| A wrong clock | No request is signed until a validator's clock agrees, and new calls get 503 | Using the validators' time: a liar would then choose the day of a limit |
| A key without a time, after pruning | Refused if the cache has missed any history | Refusing only within 30 days, which paid older keys again. Keeping every key on every validator for ever |
| A UUIDv7 without hyphens | It has a time, like every other spelling. By calculation, one MD5 hash in 200,000 then reads as an old UUIDv7 and gets 410 | Deleting no key: the cache of a busy member has no bound. Deleting a key only if its time is near its use: spellings of one key get different answers |
| Release 1's keys | An index of the member's transfers from before its first key. Only an equal call is refused | Refusing every key without a time on such a ledger, for ever. A search of the feed for each call, which adds a read to every payment |
| Keys of two tokens | The first user gets the plain digest and is recorded as its owner, for 9 bytes a call. Later ones get a digest of their own | A digest per token from the start: the ledger would not exclude a request that an earlier release has in flight, or `transfer --key` |
| A partly rejected call under a limit | The follower reads its receipt, and counts what applied | Amounts in the annotation, which has 32 bytes |
| The fsync of the verified height before a result | Kept | Without it, a read after a power loss can be older than a result. A confirmation after each start would replace it, but then a gateway that restarts during an outage serves no read |
| Atomic files | One crate for the commands and the gateway | Using it in storage, whose writer keeps the file open and passes each step through fault injection |

## Limits

- A validator publishes its status every 10 ms. A confirmation can miss a height only if each correct voter that it asks ordered, verified
  and signed that height, and the client got its result, within that time.
- A UUIDv7 that was dated ahead by more than the validators' history less the key retention, 5 days by default, is trusted as new
  by a rebuilt cache once its time has come.
- A payment that release 1 makes after the member's first recorded key is not in the index.
- Two gateways with different limits for one token disagree until the file is copied.

## Measurements

`fault-test payments`, seed 1, 4 validators and everything else on 6 cores of a busy machine, `--rate 300 --fault-duration 3`:

| Build | Faults | Result |
| --- | --- | --- |
| 3df3f67 | One partition, and those of gateways | 3,016 violations: 2,505 of `FinalRefusal`, 510 of `TrueResult`, and a gateway that was ready after 10 s. Many follow from the shared key space |
| This design | Every kind, 101 in all | None, in 65,247 keys, with 7,612 answers of 403, 3,873 of 409 and 2,587 of 404 |

Seed 2 on 7 validators had no violation in 65,337 gateway keys, but 75,036 in `submit`: it refused new files because an unrelated reference
looked rounded. ba3c416 changed that rule.

Both gateways on one devnet of 3df3f67, alternately, at a load average of about 100. Medians of 15 calls, in ms, three runs each.
The noise exceeds any difference in payments.

| | 3df3f67 | This design |
| --- | --- | --- |
| Look-up of an unused key while other members trade | 877, 872, 729 | 88, 74, 5 |
| Payment | 109, 135, 102 | 140, 90, 76 |
| Payment under a daily limit | 121, 109, 93 | 150, 102, 84 |

A look-up used to wait for the end of the lane's one-second poll. A task that waits for a height now ends that poll.
Wrong guess: that payments of 0.95 s showed another such wait. On 6 cores, `devnet` chooses a batch interval of 1.28 s.

## Refusals on the ledger

**Problem.** The design above made a 403 final by remembering each name's earlier limits for 130 s, in `permissions.json` and in comments of the tokens
file, and by a barrier after a time repair. A request that was signed under limits which a gateway had never read still executed after its 403. The
earlier objection, that a request needs an operation and a refused key must stay usable, is met by a placeholder and by filing the refusal under another digest.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does the cache keep a refusal? | Under a digest derived from the key, so every look-up, daily sum and owner check ignores it by construction | A flag in the key's record: each reader would need the case, and a refusal could replace a payment. Memory only: a crash would resume an abandoned call |
| Which attempts does it end? | All of its key that were accepted below its height | Only those with its owner and contents: one record per key cannot hold two owners' refusals, and the others must sign again anyway |
| What does an abandoned attempt answer? | 503 `request_expired` | 403: a lagging gateway would repeat an old refusal, although a third may have accepted the key since |
| May a refusal reuse another gateway's? | No, it needs one of its own requests, for the same reason | |
| Beyond the rate limit | 503 at admission | Waiting for a token: the waiting calls of a read-only token would fill the send window |

Deleted: the history of permissions, its record in the tokens file, the barrier, and the rule for a day's last 2 minutes.
What remains is a copy that arrives after the refusal at a gateway with wider limits. It cannot be told from a retry after a raised limit, which must pay.
The limit on gateways with different tokens files, above, now applies only to such a copy.

## Later

A refusal now [names its call and binds late copies too](negative-answers.md). A validator publishes its ordered height before it acts on it, so the first limit above has ended.
