# A false conflict after a restore

**How it showed.** In seed 716 of one build, `plait conflicts` listed a put whose session had read the other side.

**Cause.** The session outlived a restore of its site, which was cut off and so did not know that it had gone back. Its node noted in the put how much the old disks showed of the other site.

**Fix.** Until a node has caught up, it notes nothing for a log whose causes its cut lacks. Noting nothing at any site that waits would be simpler, but would hide the real conflicts of a partition after a power cut.

**Test.** The script of this name.
