# A move between containers left confirmed appends in late files

**Found by.** An independent test of the clients.

**How it showed.** Programs appended to a log in a mount, while fsspec's `mv` moved it to another container, at one sound site. A few in a hundred of the lines whose `close` or `fsync` had succeeded were in neither the source nor the target, but in a late file. fsspec's mode `"a"` did the same once in 297 appends.

**The promise.** [A file that changes meanwhile stays](../../../docs/fsspec.md). Within a site, [no write that was confirmed](../../../docs/concepts.md#writes-through-an-open-file) goes to a late file.

**Cause.** By reading: `remove_unchanged` claims the names with `Hold::Loose`, whose span is byte 1. A closing writer tests `Span::IN_PLACE`, which is byte 0. So it does not wait for the removal, and confirms an append that came after the mover's last look. S3's conditional delete claims both bytes, and lost no line in the same test.

**Fix.** The removal holds its names as a rename does, with `Hold::Prompt`. A close that comes too late then gives `ESTALE`. If the claim is lost, as in a restart, the move claims the names and looks again.

**A failed attempt** changed only the hold. The session then took the removal for a claimed rename, and reported a resent one whose view had expired as a lost lock, for a second look that nobody made.
`a_paused_move_between_containers_brings_back_no_freed_bytes` showed that. A lone removal is now set aside only for a lost lock. That also holds for S3's conditional delete.

**Cost.** A close waits for such a removal. Not timed.

**Test.** The case of this name missed 3 of 77 lines without the fix. `a_move_between_containers_outlasts_the_loss_of_its_claim` in the simulation has the restart.
