# A few writes' bytes are never freed after a site with early readers is lost

**Open.** **Found by** the simulation (seeds 9209848 and 9217148 at `79f33035`).

**How it shows.** A site replaces a file and is lost before it ships that. Another site has had an early view of the put, and appends through the open old file. Those bytes stay on its disks after the file is deleted. No answer is wrong.

**Cause.** Early views bring index entries ahead of their batches. The index keeps a write that any of its records may make void, and cannot tell that this one will never show.

**Why it is open.** Not tried. A disk with the batch may still return, and the write must then be in `plait lost`. Freeing it takes a declaration that covers the rest of the retired site's lanes.

**Test.** `known_issues::a_write_that_only_a_lost_sites_unshipped_put_would_void_is_freed` in the simulation.
