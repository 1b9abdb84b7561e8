# Removing one name of a hard link erased closed appends to the other, at one site

**Found by.** An independent test of the clients.

**How it showed.** At one sound site, a program had `a` open when another mount linked it as `b`, and then wrote a line that only `a` got. A second program appended to `b`, while a third mount removed `a` or renamed a file onto it.
All of the second program's calls succeeded, also its `close`. But `b` lacked 4 to 12 of its lines, within two tries. `plait lost` had none of them, or only some.

**The promise.** [`close` returns once the site has the writes, and concurrent appends are all kept](../../../docs/mount.md#what-it-promises). Nobody removed, replaced or truncated `b`.

**Cause.** Before `a` goes, `level` gives `b` the bytes that `a` has in one view, and truncates it there. Appends take no claim, so that erases those which came after the view.
[The design](../../hard-links.md#how-they-stay-alike) leaves it to the appender's `close` to catch `b` up again, but by then the name that had them has gone. The `close` finds one name, and is content.
[Another site's append](catching_up_a_hard_link_spares_another_sites_append.md) is lost in the same way.

**Fix.** Names are caught up by [resending](../../following-names.md) the writes that each lacks, under their first keys. That overwrites nothing.

**Test.** The case of this name.
