# The scrub never left a busy lane

**Found by.** An independent test of the store.

**How it showed.** Beside one writer at 8 MiB a second, a flipped bit in a pack was not found in 120 s. The other disk was then
replaced, and the file was unreadable.

**Cause.** The scrub always took its lane's next segment, and a lane that grew faster than the scrub always had one.

**Fix.** A pass lists its files when it begins. The first pass of a process starts at a random one, since a node that restarted
more often than a pass takes never reached its packs either.

**Test.** `tests/faults/store/a_flipped_bit_is_mended_under_steady_writes.py`.
