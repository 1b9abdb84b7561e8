# fsspec fails until its process ends, once its site has left a container and returned

**Found by.** An independent test of the operator's tools.

**How it showed.** A process at Brisk had read a placed container through fsspec. `plait admin place` took Brisk away, with no `--force`, and added it back. Every later call
on that container raised `ClosedError`, also through a new file system: "its site has lost its disks, and no other site is known to have all that it had read; open a new session".
No disk or write was lost, a new session worked, and the manual says that an added site serves reads once it has caught up. It takes plain use.
2 of 2 runs failed, and 0 of 2 in which Brisk stayed.

**Cause.** By reading: `Link.connection` in `python/plait/_link.py` replaces a shared session that has ended by one that inherits its past. That names cuts of the site's former
id in the zone, which no new cut covers. So `loss` in `crates/core/src/home/lost_sessions.rs` ends each successor too.

**Fix.** Open. Not tried. Restart the process.

**Test.** `tests/faults/placement/fsspec_works_again_once_its_site_is_added_back.py`.
