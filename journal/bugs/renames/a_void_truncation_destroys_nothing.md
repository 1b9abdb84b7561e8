# A void truncation destroyed the appends that it had seen

**Found by** a review of the documented limits.

**How it showed.** One site replaced a file. The other appended to it by path, and emptied the old file through a mount. The new file had the put but not the append.

**Cause.** So that appends by path could be freed whatever was still on its way, a truncation took their bytes even when it turned out void.

**Fix.** A mount now writes a *clearing*, which has no effect when it is void. A replica frees the appends below it only if it stores no record that voids it, in the floor or not.
The site that made the put has it long before the floor passes the clearing, so it keeps the bytes, and a site that freed them fetches them again. The truncation no longer costs a round trip.

[One case](../stalls/a_late_put_brings_back_no_freed_append.md) was then worse than before, and has a fix of its own: a put that reaches no site's index for a whole retention window, as from a stopped process or an old disk.
Never freeing them would let a log that `truncate` rotates grow for good, and applying the truncation by path would destroy the put. Stored truncations of earlier releases keep their meaning, since their bytes may be gone.

**Test.** `tests/faults/renames/a_void_truncation_destroys_nothing.py`, and `clearing_an_open_file_frees_its_appends_unless_it_is_void` in the index.
