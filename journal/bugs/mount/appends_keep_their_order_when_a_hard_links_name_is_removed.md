# Removing one name of a hard link reorders one program's appends to the other

**Found by.** An independent test of hard links.

**How it showed.** At one sound site, a program had `a` open when another mount linked it as `b`. It and a second program, which opened `b`, each appended a line every millisecond, and a third mount removed `a`.
All of the second program's calls succeeded, but its line 28 followed its line 49 in `b`. That happened in the first round of each of three runs.

**The promise.** [A read shows a prefix of each writer's writes](../../../docs/guarantees.md), and an append goes to the end. A reader of `a` had seen the right order.

**Cause.** By reading: the first program's mount catches `b` up, which erases the appends that its view lacks, and later ones follow the gap. Since `3e8fbdeb` the removal fills such a gap by an append, at the end.
The history of `a` comes with it, so every `close` is content.

**Fix.** Names are caught up by [resending](../../following-names.md) the writes that each lacks, under their first keys. So each lands where it was made, and not at the end.

**Test.** The case of this name.
