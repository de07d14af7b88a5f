# 49 peers heard nothing from a running validator for 2.7 s

**Found by** a model-made run with 133 of 400 validators crashed. The validator's HTTP API answered locally meanwhile.

**Cause.** Unknown. An idle link carries a keepalive every 1.33 s, and times out 3.33 s after the last. So a silence of about 2.25 s closes 49 of 266 links, and any single stall of that length fits. A reading of the code found no such stall:

| On the threads of the links | Can it block? |
| --- | --- |
| Logging | No. Records go to a bounded queue |
| Disk reads for peers, and evidence | No. They run on the blocking pool, or after `block_in_place` |
| Decoding a response of state sync | At most a few MiB, and only if it was requested |
| Public queries | They take the address book's lock, which no disk write holds |
| Dialing a peer by name | It starts a thread for the lookup, about 90 times a second with 133 peers down. That needs the lock of the address space, for which a prover's release of memory competes. A wait of seconds was not shown |

A pause of the virtual machine's network would fit as well.

**Fix.** Open. A validator now logs `the threads of the links did not run` after a stall of a second, so the next occurrence tells these threads from the network.

**Test.** None.
