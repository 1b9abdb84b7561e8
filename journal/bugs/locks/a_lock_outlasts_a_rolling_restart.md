# A rolling restart gives a held lock away

**Found by** an independent test of locks.

**How it showed.** Nodes were restarted in turn as the manual says, waiting for `plait health --strict --wait` each time. Another mount then got a lock that was still held, and the first holder's next write failed with `EIO`. Waiting 4 s longer between nodes avoided it.

**Cause.** A restarted voter recovers its votes, which live in memory, only when it is first asked. An idle holder renews every 2 s, and the health check passes sooner, so the other voters stop before the first has recovered.

**Fix.** A node recovers its votes as soon as it is a witness. Until it has, the status lists it as just started, so the strict
health check waits. Each start of a node now costs two questions to every other node of its site, and three after a start of the whole site.

**Test.** `tests/faults/locks/a_lock_outlasts_a_rolling_restart.py`, and in the simulation
`an_idle_holder_keeps_its_lock_while_each_node_restarts_as_soon_as_the_status_allows`.
