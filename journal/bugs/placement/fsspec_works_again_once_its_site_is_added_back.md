# fsspec failed until its process ended, once its site had left a container and returned

**Found by.** An independent test of the operator's tools.

**How it showed.** A process at Brisk had read a placed container. `plait admin place` took Brisk away and added it back. Every later call raised `ClosedError`, also through a new file system, though nothing was lost.

**Cause.** A shared session that has ended is replaced by one that inherits its past. That named cuts of the site's former id, which no new cut covers, so each successor was ended too.

**Fix.** A node's welcome has the site's id. A session that opens under another id than its past drops those names. Before its first read it waits until the site shows all that the past had written and seen, so its views still never go back.

**Cost.** One byte in each welcome.

**Test.** `tests/faults/placement/fsspec_works_again_once_its_site_is_added_back.py`.
