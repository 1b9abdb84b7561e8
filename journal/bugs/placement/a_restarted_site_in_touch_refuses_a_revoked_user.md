# A restarted site serves a revoked user, though a site in reach knows of the revocation

**Found by.** An independent test of the operator's commands.

**How it showed.** A user was revoked while Arden was down. Arden started with all its links sound. Her job, which kept trying, then read a file dozens of times
and replaced another before it was refused. Her write stayed. That happened in two kinds of cluster:

- Arden is the only ordinary site, and the site that confirmed the revocation is `--placed-only`. The container is an ordinary one.
- The container is placed at Arden and Brisk, both were down, and Corvel, which is further away, confirmed.

With an ordinary second site, or with no placement, she gets nothing.

**Promise.** A node that did not confirm refuses the credentials "before it serves its first read, if it restarts, even on an old disk" (docs/access.md).
docs/placement.md excepts only a container's only site that is cut off.

**Cause.** A zone's wait asks only the zone's own sites, and revocations come from any site.

- `CatchUp::holdup` in crates/core/src/cutter/catch_up.rs finds no other site in the default zone, since small sites are not in it. So it goes by `holdup_alone` at once.
- `Zones::for_session` in crates/node/src/zones.rs skips the wait for the main node's revocations if the placement has a second site (`asks_another_site`). That site's answer ends the wait even if it has just restarted too.

**Fix.** A node whose other sites are all small starts as one that was paused, and so first compares revocations with them.

**Open** for `pair`. An attempt dropped `asks_another_site`, so that every placed container waited for the main node's revocations. The case still failed in 2 of 2 runs, so that was undone.
Perhaps the wait of 3 s ends first, or two restarted sites count as having heard each other. That was not traced.

**Cost.** Such sessions wait up to 3 s after a start or a pause, if another site or node is silent. A site that hears nobody in that time serves under what its disks know, as before.

**Test.** The case of this name, and its variant `pair`.
