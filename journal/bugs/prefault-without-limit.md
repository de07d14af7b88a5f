# A prover's warm-up mapped three quarters of the machine's memory

**Found by** the node's tests, which reached 95 GB resident on 2 cores and did not end within 280 s.

**Cause.** The prefault fills the allocator's partly used chunks with small blocks, until one has an address beyond the large ones. That assumed ascending addresses, as mimalloc's usually are.
The tests ran with glibc's allocator, whose mappings descend, so only the first proof or low memory ended the loop.

**Fix.** The small blocks are at most as many bytes as the large ones. That left 7.3 GB, because glibc keeps each aggregation job's memory in its thread's arena.
With the binary's allocator, the same tests take 2.8 GB and 61 s on 2 cores.
