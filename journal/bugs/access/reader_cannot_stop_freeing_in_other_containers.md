# One reader's view stops freeing in every container

**Found by** an independent test of access control, which showed a documented limit on real processes.

**How it showed.** A read-only user kept a view of one container open. Of 144 MiB deleted in another, 139 MiB remained after 150 s, with a window of 2 s. With the view closed, freeing took 4 s.

**Cause.** A lease names no container, so `Leases::lower` holds back the single floor of the site.

**Fix.** None yet. Two designs were weighed, and neither was built.

- Keep a leased cut as a snapshot's is kept. That keeps one exact cut, but a lease also covers views with unpublished writes, early views and any number of cuts at once. Each of those would still hold the floor, so any reader could.
- A floor for each container. This is left to try. It changes the stored pledge and the index's judge, and every site must keep what one holds. Sessions' cuts are abridged by the one floor, so leased ones must be whole. To bind writers too, the bar must be per container as well.

**Test.** `tests/faults/access/reader_cannot_stop_freeing_in_other_containers.py`, which is expected to fail.
