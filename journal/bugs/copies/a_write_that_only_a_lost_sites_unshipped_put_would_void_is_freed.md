# A few writes' bytes were never freed after a site with early readers was lost

**Found by** the simulation (seeds 9209848 and 9217148 at `79f33035`, and 31000448 at `ff6077c6`).

**How it showed.** A site replaces a file and is lost before it ships that. Another site has had an early view of the put, and appends through the open old file. Those bytes stayed on its disks after the file was deleted. No answer was wrong.

**Cause.** Early views bring index entries ahead of their batches. The index kept a write that any of its records might make void, and could not tell that this one would never show.

**Fix.** A retired site's record keeps no write while it lies beyond the site's cut. A site without early readers never has such a record, and already freed the write.

**Cost.** A node that was down may still bring the batch. The write then turns void without its bytes. It had shown and been overwritten by then, as with any put that arrives after the floor has passed.
Waiting for a declaration instead would keep the bytes for good, since no status lists a range that nothing needs.

**Test.** `floor::lost_sites::a_write_that_only_a_lost_sites_unshipped_put_would_void_is_freed` in the simulation.
