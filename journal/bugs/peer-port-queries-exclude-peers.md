# One caller's queries excluded others from the peer port

**Found** by a model-made reading of the peer port before 8d311ee. 300 queries with large responses from one address aborted another's connection.

**Cause.** All queries waited in one queue for 8 MiB a second. Beyond 256 connections without a handshake, the oldest was aborted, whoever had opened it.

**Fix.** Addresses, or IPv6 prefixes, are served in turn. The aborted connection is the oldest of the address that has most.

**Limit.** A query has no credential, so callers behind one address share a turn. The kernel's listen queue is still shared: only a firewall can stop a flood of connections.

**Test:** `queued_queries_of_one_address_do_not_exclude_another`.
