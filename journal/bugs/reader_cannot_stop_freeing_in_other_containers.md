# One reader's view stops freeing in every container

**Found by** an independent test of access control, which showed a documented limit on real processes.

**How it showed.** A read-only user kept a view of one container open. Of 144 MiB deleted in another, 139 MiB remained after 150 s, with a window of 2 s. With the view closed, freeing took 4 s.

**Cause.** A lease names no container, so `Leases::lower` holds back the single floor of the site.

**Fix.** None yet.

**Test.** `tests/faults/access/reader_cannot_stop_freeing_in_other_containers.py`, which is expected to fail.
