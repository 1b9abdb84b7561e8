# A placed-only site serves the container named `cluster` as empty

**Found by.** An independent test of the operator's tools.

**How it showed.** A file was flushed to the ordinary container `cluster`, a name that the manual does not reserve. At a site with `--placed-only`, `exists` said that the file
was missing, and `plait rm` exited 0 and removed nothing. Any other ordinary container fails there as "access denied", with the names of its sites. It takes plain use.
2 of 2 runs failed, and 0 of 2 with the name `clusters`.

**Cause.** By reading: `ANY_CONTAINER`, on which `status` and the operator's commands open their sessions, is the valid name `cluster`. `dismissal` in
`crates/core/src/access/placement.rs` gives every such session to the site's main zone, which at this site has no container. `check_write` lets its deletes pass.

**Fix.** The main zone of such a site denies every call that needs the right to read or write a container.

**Cost.** None.

**Test.** `tests/faults/placement/a_placed_only_site_refuses_the_container_named_cluster.py`.
