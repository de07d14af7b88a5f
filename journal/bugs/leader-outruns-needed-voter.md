# Under collusion, an honest leader outruns a slow voter that every quorum needs

**Found by** two model-made simulator tests of 67 validators. Both were known to fail on some seeds, and passed on their default ones until changes to the replica and the clients redrew the runs.

| Simulated seeds that fail, of 48 | At commit f703c747 | At 2de55d0c | The default seed that now fails |
| --- | --- | --- | --- |
| `colluding_third_leaves_an_honest_leader_a_settled_p99_within_two_seconds` | 2 | 2 | 5: the leader is replaced for an overdue report |
| `certificates_of_only_some_heights_do_not_make_the_leader_outrun_a_needed_voter` | 16 | 19 | 0: the leader stays, but a request is held for 4.3 s, against a limit of 4 |

The second had risen to 24 through [a bug in catching up](needed-voter-fetches-one-height-per-round-trip.md), which is fixed. The remaining difference is within chance.

**Cause.** Only those two seeds were traced. In seed 0, the slow voter catches up while batches are 120 ms apart. Its votes are then timely, the leader returns to 60 ms, and within 2 s the certificates are 3.5 s late.
In seed 5, proofs take up to 2 s to reach the leader after the onset, it goes up to 1 s without a cut, and watchers complain of the requests that wait.

**Open.** Pulling proofs beside a catch-up, together with checking batches at any lag, made the second test worse. [A slower return to the short interval](crashed-third-exceeds-settled-p99.md) changed neither: the first scenario failed on 2 of 24 seeds and the second on 9 of 24, with and without it.
[Serving reports sooner](leaders-replaced-after-power-loss.md) did not help the first either.

**Tests.** Both are marked as known failures, with their seeds and limits unchanged. `certificates_of_only_some_heights_pass_the_checkers_and_let_no_request_expire` keeps the second scenario under the checkers.
