# A move between containers left confirmed appends in late files

**Found by.** An independent test of the clients.

**How it showed.** Programs appended to a log in a mount, while fsspec's `mv` moved it to another container, at one sound site. A few in a hundred of the lines whose `close` or `fsync` had succeeded were in neither the source nor the target, but in a late file. fsspec's mode `"a"` did the same once in 297 appends.

**The promise.** [A file that changes meanwhile stays](../../../docs/fsspec.md). Within a site, [no write that was confirmed](../../../docs/concepts.md#writes-through-an-open-file) goes to a late file.

**Cause.** By reading: `remove_unchanged` claims the names with `Hold::Loose`, whose span is byte 1. A closing writer tests `Span::IN_PLACE`, which is byte 0. So it does not wait for the removal, and confirms an append that came after the mover's last look. S3's conditional delete claims both bytes, and lost no line in the same test.

**Fix.** Open. With `Hold::Prompt`, the case missed none of 1,342 lines, against 3 of 77, and an independent test missed none of 4,270.
But the simulator's `a_paused_move_between_containers_brings_back_no_freed_bytes` then failed: the paused move no longer gave `Expired`. That was not traced, and the change was undone.

**Test.** The case of this name, expected to fail.
