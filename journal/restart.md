# Restarting a validator

A script drove the binary with 1 to 7 validators, and compared every outcome and balance with its own sequential replay. It found no
wrong answer, and two restarts that never came back.

## Started too soon after `kill -9`

The new process exited with "in use by another process" or "Address already in use": 5 of 5 times when it started at once, and once
after 0.5 s, at a load average of about 100 on 32 cores. The tests missed it because they wait until the old pid is gone. The likely
cause of the long delay is that a process holds its descriptors until its last thread exits, and the proving threads are niced.

| Option | Verdict |
| --- | --- |
| `SO_REUSEPORT` | Does not help the lock, and lets two live validators share a port |
| Poll the lock and both ports before the start, for up to 60 s | 4 of 4 immediate restarts under load, with 2 million accounts, were up 0.23 to 0.33 s after they began to wait. But a bad `node.toml` beside a running validator was no longer reported, which a test caught |
| Start; on a conflict, poll in the same way and start once more | Chosen |

The cost is that a second validator started by mistake fails after 60 s instead of at once. It logs the conflict at once.

## Wiped, with 2 or 3 validators

The quorum is then the whole committee. Recovery waited for a quorum of *other* validators, and then for a certificate that needs the
recovering validator's own vote, so the ledger stopped for good. The seeded runs wipe at most a third of the machines, which is none here.

In such a committee every intact validator is in every quorum, so its own rules prevent a fork whatever the wiped one signs. Recovery now
ends once all the others have reported (rule 7 in `safety.rs`). Committees of 4 or more are unchanged.
