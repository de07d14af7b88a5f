# Host names that get no answer

## Problem

Five of 16 members were down together with their name servers, so each lookup of their names took 20 s. A healthy validator was then paused
for 4 s, and had no link a minute later. The ledger stayed halted although a quorum ran and its names resolved.

`tokio::net::lookup_host` runs `getaddrinfo` on the runtime's blocking pool, which had 6 threads. Our timeout of 12 s dropped the future, but
neither the running nor the queued call, and the dialer then queued another. On the API's runtime the same lookups starved the reads of history,
while `/ready` stayed 200. Members choose their own names, so faulty ones could cause both.

## Options

| Option | Result |
| --- | --- |
| A larger pool | Moves the limit. The queue still grows without bound |
| `hickory-resolver` 0.26 | Needs no thread. Its source never reads `nsswitch.conf`, and reads `/etc/hosts` and `resolv.conf` once, when it is built |
| `getaddrinfo` on a thread for each name | Chosen. Resolves exactly what resolved before, and costs one sleeping thread for each unanswered name |

An asynchronous stub resolver was the first plan. It would have lost the names of mDNS, LDAP, `myhostname` and other modules of the name service,
and an edit of `/etc/hosts` would have needed a restart. That edit is how an operator works around a DNS outage.

Each name has one lookup in flight, which all callers share. Its result is stored even if no caller still waits. A name with earlier addresses
waits for the lookup's first 200 ms, and then uses those. Dialing them at once would be faster, but a query without a handshake would then reach
a peer's old host after every move.

## The other users of blocking pools

| User | Waits for |
| --- | --- |
| Reads of history, lanes and accounts; evidence; request ids | The local disk and processor. A response's body is sent by the runtime, so a slow client holds no thread |
| Seals, addresses and the last certificate | The local disk |
| The gateway's key cache, payment index and token file | The local disk. The index also reads from validators, on one thread that it never shares |
| A paying command's lock file | Another command of the same user, in a pool of 512 threads |

A pool counts as blocked when tasks have been queued for 5 s and none has started. The age of the oldest task would be simpler to measure, but a
member could then make a validator unready by queueing many reads.
