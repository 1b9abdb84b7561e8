# A container's only site kept one copy

**Found by.** An independent test of placed containers.

**How it showed.** With `remote_copies = 1`, a flushed file that a former site had written ended on one disk, while `health --strict` passed. Replacing that disk lost it.

**Cause.** One copy of another site's lane is enough only while that site has two.

**Fix.** The oldest live site of a zone keeps two copies of every retired site's lanes (`Topology::copies_due`). Doing so only while the site is alone was rejected: adding a site would drop the second copy before the new site had any.

**Cost.** Space at that site, if it has `remote_copies = 1`.

**Test.** `tests/faults/placement/a_containers_only_site_keeps_two_copies.py`.
