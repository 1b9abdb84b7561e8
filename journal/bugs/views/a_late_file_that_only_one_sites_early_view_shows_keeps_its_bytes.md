# An early view could show a late file whose bytes were freed

**Found by** a script in the simulator.

**How it showed.** A site was lost and retired with a rename that only the early views of a second site had. While that one was full, a
third appended to the open file and deleted its path. The early view showed a late file, and a rename of it was acknowledged, but
the new file could not be read.

**Cause.** The floor does not wait for a retired site's records of which no batch is left. The third site's index never had the rename,
so it freed the append with its path. The full site had taken no copy.

**Fix.** [Retiring the site ends such a session](../../ended-lanes.md#early-sessions). A rename from before that claimed only the ordinary cut beneath its view, which the floor did not pass,
so no site had to index it first. While a site has early readers, its promises now count every rename, copy and snapshot at once.

**Left.** The full site's index still has the lost rename, and names the freed append. After `--let-in`, its status lists those bytes as missing though no file has them, and they cannot be declared lost.

**Test.** The test of this name in the simulator, and `no_early_view_shows_such_a_file_once_its_bytes_can_be_freed`.
