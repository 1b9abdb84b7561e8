# A delete that TCP delivered after its job had ended voided what was flushed since

**Found by.** An independent test of the core.

**How it showed.** A job's machine lost its network for a few seconds, just as the job deleted a log. The delete raised `UnavailableError`, and the job ended. Another job then read the log, appended to it
through an open file, and flushed. When the network was back, the first machine's kernel sent the delete again. The log was then gone at both sites, and the flushed line was only in `plait lost`.

No node had failed, paused or lost touch with another. Flushed data must survive, and a write is void only if its file was deleted before it. No site had heard of this delete when the flush returned.

With packets dropped between two network namespaces, it showed in 3 of 3 runs, and in 0 of 2 in which the job deleted another name. The case has a relay that holds the bytes instead: 3 of 3, and 0 of 2 without the delete.

**Cause.** A write keeps the time that its session gave it. A node [challenges](k06_a_hung_nodes_delete_spares_what_was_flushed.md) a client only after a standstill of its own, however long the write was on its way.
A socket that its process has closed goes on sending what it has.

**Fix.** A node also [challenges](../../stale-writes.md) a write with an old stamp that follows a silence. The stamp alone would not do, since a bulk writer's are old too. A client's `SO_LINGER` of 0 would end the kernel's repeats, but not a relay's.

**Cost.** One round trip for such a write.

**Test.** `tests/faults/stale_writes/a_cut_off_jobs_delete_spares_what_was_flushed.py`.
