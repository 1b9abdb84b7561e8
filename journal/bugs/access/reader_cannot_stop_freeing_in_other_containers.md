# One reader's view stops freeing in every container

**Found by** an independent test of access control, which showed a documented limit on real processes.

**How it showed.** A read-only user kept a view of one container open. Of 144 MiB deleted in another, 139 MiB remained after 150 s, with a window of 2 s. With the view closed, freeing took 4 s.

**Cause.** A lease names no container, so `Leases::lower` holds back the single floor of the site.

**Fix.** A session that may not write can name no stored data, so the bar need not wait for it. Its lease now lowers only its container's floor in the site's
[history](../../history.md#readers-leases), and it is given whole cuts. To bind writers too, the bar would have to be per container.

**Test.** `tests/faults/access/reader_cannot_stop_freeing_in_other_containers.py`, and `a_readers_view_outlasts_the_floor_and_its_node` in the simulation.
