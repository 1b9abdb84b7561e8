# Removing one name of a hard link erased another site's append to the other

**Found by.** An independent test of the clients.

**How it showed.** Arden linked `a` as `b` while Brisk appended to `a`, so `b` lacked a line. Later Brisk appended to `b` and closed it, and Arden removed `a` before that had arrived. All calls succeeded.
The append was then in no file, and not in `plait lost`. `plait conflicts` listed a truncation of `b`, which no program had made. After a rename of `a`, both names lacked the append, and a late file had it.
If `b` had missed nothing, it kept the append in both cases.

**The promise.** [Concurrent appends from any sites are all kept](../../../docs/mount.md#what-it-promises). Nobody removed, replaced or truncated `b`.

**Cause.** Before a name goes, `level` catches the others up by writes at offsets and a truncation to the size that its view has. That erases an unseen append which sorts earlier.
The design counts on the fullest name to keep it, but that is the one which goes. A rename has done this since it catches up the other names.

**Fix.** Names are caught up by [resending](../../following-names.md) the writes that each lacks, under their first keys. A rename catches up nothing, and an unseen append sorts among the resent ones.

**Failed attempt.** To append what `b` lacks gave `two` twice, since Brisk had caught `b` up when it opened it.

**Test.** The case of this name.
