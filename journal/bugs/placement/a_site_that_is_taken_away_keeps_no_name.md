# A site that was taken away kept names from within the container

**Found by.** A review of the promises.

**How it showed.** After the site had deleted its copies, its audit log still had the names of the container's snapshots, and the paths whose history had been cleared.

**Cause.** One log serves all of a node's containers, and outlasts each placement.

**Fix.** For a placed container, the log has a snapshot's id without its name, and no path for `clear-history`. To erase lines at the departure would let that command hide who did what.

**Cost.** The log says less of placed containers. Lines that earlier releases wrote stay until they rotate out.

**Test.** `test_a_site_that_is_taken_away_keeps_no_name_from_within_the_container`.
