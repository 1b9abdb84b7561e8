# Deletes of empty files used up the room for deletes

**Found by** an independent test of full sites.

**How it showed.** After `rm -r` of many empty files at a full site, no delete could be stored, not even that of a large file.

**Cause.** Every delete was taken, down to the last byte, and each takes room for good.

**Fix.** In the last eighth of its reserve, a node ends each connection's run of deletes after one for each 8 KiB that is free. The cost is that a long run of useful deletes is cut short there too. The node cannot tell them apart without asking the index. Enough separate commands can still use up the rest.

**Test.** The case of this name.
