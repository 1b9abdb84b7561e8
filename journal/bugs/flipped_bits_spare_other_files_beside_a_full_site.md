# Flipped bits hide sound files while the sites are full

**Found by.** an independent test of damaged disks.

**How it showed.** With one flipped bit in each copy at the writer's site, up to 100 other files could not be read, and nothing
was listed as missing. They came back with the room.

**Cause.** Not confirmed. By reading, the search for bytes counts the other site's hollow copy as a holder.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.
