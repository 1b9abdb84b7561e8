# A follow of a hard link started over, though the file was only appended to

**Found by.** An independent test of the clients.

**How it showed.** At one sound site, one program appended through a descriptor from before the link, and another through the new name. A follow of that name started over up to five times, and so repeated the whole log.
Between those, it gave states that lacked lines which it had given. A follow of the old name gave each line once.

**The promise.** [A follow gives each append exactly once](../../../docs/python.md#reads), and starts over only if the file is replaced.

**Cause.** `level` catches the new name up by writes at offsets and a truncation, which a follower takes for a rewrite. Each attempt cuts off the appends that came after its view, so another follows.

**Fix.** Names are caught up by [resending](../../following-names.md) the writes that each lacks, under their first keys. To a follower, a resent append is a late one.

**Test.** The case of this name.
