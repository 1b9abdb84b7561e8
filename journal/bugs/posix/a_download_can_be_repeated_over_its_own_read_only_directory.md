# A download could not be repeated over a read-only directory

**Found by.** An independent test of the clients.

**How it showed.** Without root's rights, a second `plait cp -r` failed in a directory of mode 555 that the first had made.

**Cause.** Only a new directory was opened to its owner for the time of the download.

**Fix.** So is an old one in which the owner lacks the same rights as in its source. An interrupted download leaves it open, and
the next one closes it again unless it is the top.

**Test.** The case of this name.
