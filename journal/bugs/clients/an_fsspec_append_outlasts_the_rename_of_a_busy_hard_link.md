# An fsspec append was confirmed and then erased, beside the rename of a busy hard link

**Found by.** An independent test of the clients.

**How it showed.** At one sound site, fsspec had a file open with `"ab"`. A mount linked it and kept appending to the link, while a session renamed the first name or its directory.
An fsspec append during the rename returned, and was then under neither name, in no late file and not in `plait lost`. With a directory of 1,000 files that took up to five tries. A mount in fsspec's place lost nothing.

**The promise.** Within a site, [a write whose `close` or `flush` succeeded goes to the new name](../../../docs/concepts.md#writes-through-an-open-file).

**Cause.** By reading: the busy writer uses up the rename's three restarts, so it moves an append that the link lacks. A mount [asks history](../mount/a_close_succeeds_if_an_unknown_link_has_its_writes.md) about that, but `Appender::append` is content with `was_carried`.
The busy writer's next appends reach only the link, which so has had more writes and is the older name. Its catching up then [overwrites the renamed one](../mount/a_closed_append_outlasts_its_mounts_rename_of_a_hard_link.md).

**Fix.** `Appender::append` asks history as a mount does, and fails as stale unless all names had the append when the rename came. Such an append can still be erased, but is not confirmed.

**Test.** The case of this name, which passed six runs of six after the fix.
