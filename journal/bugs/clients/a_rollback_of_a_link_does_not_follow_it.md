# `cp -r --delete` refused to bring a link back from a snapshot

**Found by.** An independent test of the clients' newest fixes.

**How it showed.** `cp -r` takes a final link as itself. With `--delete`, the copy of a snapshot's link onto a link that leaves the
container failed in 2 of 2 runs. It worked in 2 of 2 without that flag, and in 2 of 2 with 0.12.0.

**Cause.** To tell a rollback, the command now locates its target for a snapshot's source too, and follows a final link there.

**Fix.** The copy of a snapshot's link does not locate its target.

**Cost.** None.

**Test.** `tests/faults/clients/a_rollback_of_a_link_does_not_follow_it.py`
