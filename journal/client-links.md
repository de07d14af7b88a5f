# A client on a forgetful or slow link

All figures are single runs with 4 validators on 4 cores of a busy machine.

## A firewall that loses its state

The packets of a gateway's four connections were dropped, while new connections worked. Payments took up to 13.6 s: only the HTTP/2 ping closed a
connection, and hedges and health checks used the same ones.

| Option | Result |
| --- | --- |
| A shorter ping timeout | Also closes the connection to a validator that is only paused or congested, with every call on it |
| `TCP_USER_TIMEOUT` | The same under packet loss, and it sees nothing behind a proxy whose kernel acknowledges |
| Try a second connection, and switch if it answers first | Chosen. A wrong suspicion costs one handshake |

Pings every 400 ms keep a working connection from being silent while calls wait. A long upload receives little, so room in a full send buffer counts
as activity too. The failed calls are repeated on the same validator, because the next one's connection is dead as well.
The slowest payment then took 0.6 s. The first one was sent about 0.3 s after the loss.

## A slow downlink

A new gateway at 2.5 Mbit/s was not ready after 60 s and 18.7 MB. Four copies of a page of 2 MiB shared the link, and all missed its timeout of 10 s.

The first plan was not to hedge while bytes arrive at a minimum rate. A faulty validator could then have sent every page at that rate. So the hedge stays, as a
measurement: one that is not twice as fast as the download ahead of it shows that the link is the limit, and is cancelled. The timeout of a lane page pauses while it
arrives. A timeout that a user gives for a whole command does not, because a faulty validator could otherwise extend it at will.

The gateway was then ready after 11 s and 3.5 MB. With a single URL, and so without hedges, it had taken 9 s and 2.5 MB.

## A slow uplink

`submit` of 40,000 rows at 2 Mbit/s signs all requests at once, and those that wait for the link expire.

| Build | Rows paid | Sent |
| --- | --- | --- |
| As it is | 11,384 in 73 s | 18.1 MB |
| Long bodies upload in turn instead of interleaved | 19,049 in 60 s | 14.9 MB |

The second was not kept: it adds a queue to every large submission, and the file still failed. The whole file needs 11.7 MB, so hedged copies probably took over half of
the link. A fix also needs a send window that starts small and follows the upload, and a hedge delay that includes a request's time on the link.

The fix has three parts, which were measured only together. Long bodies upload in turn. The first hedge waits while the upload progresses. A sender signs its
next request only when under 256 kB wait for the link, so nothing ages in a queue. With longer references, and `tc` at 2 Mbit/s:

| Build | Rows paid | Sent |
| --- | --- | --- |
| Before | 6,274 in 71 s | 17.6 MB |
| After | 40,000 in 39 s | 9.2 MB, which takes 37 s |

- A window that starts small and grows with receipts was rejected: on a fast link each doubling would cost a burst one finality delay.
- Wrong guess: that a body's progress shows in how often HTTP/2 polls it. Each stream buffers its own 32 kB, so 64 requests of 30 kB all looked sent. A chunk now reports when it is dropped, which is after the socket has taken it.
- A validator that reads slowly looks like a slow link. The probe hedge tells them apart, as the hedge of a download does. It runs every 15 s on such a link instead of every 2 s.

## Other downloads

Only pages of keys paused their timeout. The table of 2 million accounts has 20 MB, which takes 80 s at 2 Mbit/s, against a timeout of 60 s. Now every call's timeout pauses while its response arrives
at 256 kbit/s: for up to 70 s, or as long as the largest possible table takes. So a faulty validator can extend a user's timeout by that much, but only while every hedge is as slow.
The pause [now depends on the call's largest response](bugs/known-k101-trickle-extends-timeout.md).

That alone made `balances` worse: the validator ended each export after 45 s, and the client started again for over 400 s. A longer deadline would let two members block every export for 10 minutes,
so an export now outlasts its deadline only while it is read and no other call waits. A feed and a statement of 10,000 entries took 26 and 16 s before and after, which is the time of their bytes.
