# Honest leaders lost their terms after a power loss of all validators

A model-made run of 400 validators at the peak load found it. After the restart, two leaders with 2 vCPUs were replaced by complaints of overdue reports, 4.3 and 2.0 s into their terms. That breaks G2. Nothing was lost.
[The run](../time-budget.md#twelve-minutes-with-faults) has the figures.

**Cause.** Under a backlog every validator reports, and the reports took the leader's time.

- The first leader received 11,142 notices, sent 6,719 pulls and got 4,591 answers, beside 11,412 forwards. It had every report already, from its reporter. Its inbox was late, so each pull went to ever more watchers.
- It served a report only after the watchers' wait (rule R4), which is the time that they allow for serving it.
- A report then had the share of one member. With every member backlogged, all reports together got at most half of the batches and signature checks.
- Answers that arrived after the term counted as unsolicited bytes. The former leader paused 14 honest links in that second.

**Fix.** No deadline has changed. The leader keeps each report that it receives or has watched, serves it at once at four times a member's share, and pulls only those that it lacks.
A watcher names all its missing reports at the last poll before the first is due. A late answer to a pull is free.

| Variant, on the simulated seed that failed | Pulls | The successor |
| --- | --- | --- |
| Before | Over 1,160 | Replaced |
| Keep the copy, and serve it after the notices | 64 | Replaced |
| Serve it at once | 132 | Replaced |
| Serve it after the notices, at five times the share | 92 | Replaced |
| Serve it at once, at five times the share | 96 | Stays |

**Cost.** A slow leader that stays drains the backlog more slowly than a faster successor would. On that seed, whose leader loses 44% of its 2 vCPUs, the p99 went from 14.5 to 17.0 s, including the outage of 8 s.

**What remains.** A leader whose inbox is over half a second late can go a second without a batch, and is still replaced. That happened on one of four simulated seeds in which the successor was given that steal, before and after the fix.
On another it resigned at once, for a cause that was not traced. Marked test: `power_loss_of_all_validators_does_not_replace_a_starved_successor`.

**Tests.** `power_loss_of_all_validators_replaces_only_the_leader_that_restarted`, with its seeds unchanged, and the unit tests `r4_leader_pulls_no_report_that_it_has_and_queues_it_again_only_when_none_of_it_is_queued`,
`r4_report_gets_four_times_the_share_of_a_member` and `r4_watcher_names_the_reports_of_a_whole_wait_in_one_notice`.

**Other rows.** Simulated, with `case CASE --validators 16 --large-machines 8 --requests 100 --steal 100 --library-clients --duration 20 --seeds 48`. Each cell has c2ec05a7, and then this fix.

| Case | Median settled p99, ms | Seeds that miss G2 | G3 | P8 |
| --- | --- | --- | --- | --- |
| `crash` | 926; 926 | 0; 0 | 16; 16 | 0; 0 |
| `flood` | 951; 951 | 0; 1 | 14; 15 | 5; 5 |

With 400 validators, `case crash junk-proofs colluding --steal 100 --duration 20 --seeds 4 --library-clients`. The earlier figures are those recorded for the replica of c2ec05a7, and were not measured again.

| Case | Settled p99, s | Longest wait, s | Seeds that miss G2 | G3 |
| --- | --- | --- | --- | --- |
| `crash` | 1.31 to 1.39, unchanged | 1.8 to 2.0, unchanged | 0; 0 | 3; 3 |
| `junk-proofs` | 1.26 to 1.47; 1.33 to 1.58 | 2.5 to 3.4; 2.3 to 3.4 | 0; 0 | 4; 4 |
| `colluding` | 1.35 to 1.64; 1.41 to 1.82 | 3.5 to 5.1; 3.7 to 4.5 | 1; 0 | 0; 0 |

The settled p99 is higher on seven of the eight runs of the two attacks, by 29 to 290 ms, and 116 ms lower on the other. The cause was not traced.
