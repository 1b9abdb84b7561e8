# An early view can show a late file whose bytes are freed

**Found by** a script in the simulator.

**How it showed.** A site was lost and retired with a rename that only the early views of a second site had. While that one was full, a
third appended to the open file and deleted its path. The early view showed a late file, and a rename of it was acknowledged, but
the new file could not be read.

**Cause.** The floor does not wait for a retired site's records of which no batch is left. The third site's index never had the rename,
so it freed the append with its path. The full site had taken no copy.

**Fix.** None yet. The third site cannot know of the rename, unless the floor waits for all that an early view has shown. That would
stop all freeing after such a loss, until it is declared.

**Test.** The test of this name in the simulator, expected to fail.
