# Flipped bits hid sound files while the sites were full

**Found by.** An independent test of damaged disks.

**How it showed.** With one flipped bit in each copy at the writer's site, up to 100 other files could not be read, and nothing
was listed as missing. They came back with the room.

**Cause.** By reading, the search for bytes took the other site's hollow copy for a holder, and so asked no node with a scrap.

**Fix.** The [sound part of a damaged batch](a_batch_with_a_flipped_bit_in_each_copy_is_mended.md) is held again, so its node is
asked.

**Test.** The case of this name.
