# Leader terms beside Jolteon rounds

## Problem

The fault target is no stall over 5 s with 133 of 400 validators failing. With a new leader every round, a third of all rounds
would time out. So leaders need long terms. That raises three questions: how validators with different prefixes agree on the
leader, how complaints about a leader that is slow but alive add up, and what a wiped validator may have promised.

## Options (reasoned, not built, except the last)

1. **Reputation from committed history**, as in Aptos. Validators with different committed prefixes can compute different
   leaders, so it needs a fallback rotation, and the fallback is what runs in exactly the bad case.
2. **Leader after a timeout certificate = permutation[round].** Convergent, but a faulty leader chooses the round in which it fails,
   and so chooses the longest run of faulty successors (about 5 or 6 in a permutation of 400). Worse, timeouts are per round: a
   censoring leader keeps advancing rounds, so the timeouts of its victims never meet in one round.
3. **Timeouts per view, rounds = (view, index).** Complaints then add up. But a timeout becomes a promise for a whole view. One
   validator that times out alone is mute for minutes, and a wiped validator must stay silent for two *views*, since it may have
   promised not to vote in them. The model-checked rejoin rule (silent through round C + 2) would no longer apply. I had started to write
   this one down before I saw the rejoin problem.
4. **Chosen: terms are orthogonal to rounds.** Rounds, timeouts and the commit rule are Jolteon's, unchanged. A separate,
   non-binding complaint names a term; f + 1 of them start the next; leader = permutation[term]. The new leader requests timeouts for
   the current round and proposes on their certificate.

## Consequences

- Safety never depends on who leads, so all leader monitoring can use local clocks, local link state and local bans.
- A change costs four one-way hops (complaint, timeout request, timeout, proposal), all linear in n.
- Reputation weighting of successors became unnecessary for crashed or banned leaders: validators complain at once about a leader
  that they have no link to, so each costs one round trip. A connected but silent successor still costs one timeout, once per 10 minutes
  with probability 1/3.
- A leader can ask for timeouts repeatedly and so make validators store blocks that are then abandoned. Validators answer for at most
  8 rounds per term.

## Bad votes

The starting design suggested making a bad vote transferable evidence with a second, Ed25519 signature. It does not work
cheaply: a liar simply makes that signature invalid too, unless the collector verifies all 400 of them every round (about 12 ms
by the published single-signature cost). With 10-minute terms a collector pays for the search once and then bans the liars, so votes
carry one signature. The search splits a failing group six ways, not two: 36 votes cost 13 pairing checks with one liar and 43 with
36 liars, against 11 and 71 for bisection, and groups of 36 run on separate worker threads.

## Replacing a stopped leader sooner

A leader that fell silent cost a timeout of 1 s, and then one batch with the whole backlog, which took another second to prove. With `sleeper` at
5 of 16 and the peak load, the worst simulated p99 was 3.5 s.

| Change (simulated, 16 validators, `sleeper`, 8 seeds) | Without | With |
| --- | --- | --- |
| Complain after twice the second-longest recent wait | Gap between proposals about 1,060 ms; p99 median 1,245, worst 1,504 ms | Gap about 350 ms; p99 median 1,175, worst 1,344 ms |
| A new leader's batches grow over 4 s, so several provers share the backlog (peak load) | Longest stall 1.9 to 2.1 s in 5 seeds; p99 median 1,266 ms | At most 1.15 s; p99 median 1,120 ms |
| Skip a successor that had long been silent | No difference: those seeds had no such successor | It saves one limit per silent successor by construction; not measured |

A shorter fixed timeout was not an option, since honest rounds took 115 to 450 ms on real machines. The adaptive one has its own dangers:

- **Complaints never expired.** With a tight limit, unrelated false alarms would add up to `f + 1` over a term of 10 minutes. Collectors now drop them after 3 timeouts.
- **With `f` validators always complaining, one honest false alarm replaces the leader.** If only the complainer backed off, each of 267 would cause its own replacements.
  So everyone raises the limit when a replaced leader turns out to be alive.
- **The first version was too tight, and real machines showed it.** It looked only at progress and forgave two false alarms. On shared 8-vCPU hosts at 30,000/s it
  replaced a live leader three times in 24 s (p99 1.3 to 1.4 s). The leader must now have sent nothing at all, and one false alarm doubles the limit. I did not
  repeat that run. The price is that a leader that stops ordering but keeps sending something gets the full timeout, as before.
- The longest sample alone was useless after a start: one wait of 500 ms disabled the rule for the next 256.

The requests of the dead leader's uncertified blocks return to the back of their queues, and took 1.2 s where later ones took 0.8 s. Ordering each
member's queue by expiry would fix that, but would reorder a member's requests, so I left it.

## Draining the backlog

On separate machines, logs of a `sleeper` leader's replacement showed a gap of only 350 ms between proposals, and yet latencies of 1.4 s. The limit grew by 4 operations per millisecond from the start of the term, so the
backlog went into batches of 3,900 to 5,800. Those took 360 to 600 ms to arrive as proofs, against about 220 ms for the usual 2,700, and every later height waited. The provers had capacity for twice as many usual batches.

For half a leader timeout, a new leader now keeps the limit at 1.25 times the mean, and divides the batch interval by three while a full batch is waiting. The time bound keeps a long backlog from becoming a deep queue of small
proofs, and keeps the change from defeating the longer interval that lagging aggregation sets. I did not time the two parts apart.

| Measure | Before | After |
| --- | --- | --- |
| `sleeper`, late p99, median of six runs on 16 machines (adversary-defences.md has each) | 1,285 ms | 934 ms |
| Simulated, peak load, the second after a leader's power loss: p50 and p99 | 703 and 935 ms | 490 and 768 ms |
