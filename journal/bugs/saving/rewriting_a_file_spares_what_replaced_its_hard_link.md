# Rewriting a file destroyed what had replaced its hard link

**Found by** an independent test of the mount.

**How it showed.** Another mount replaced or removed a link that this mount had made. A later `echo > file` here overwrote the
replacement, or brought the name back.

**Cause.** A rewrite goes by path to every name of the inode, and `open` looked at only the first.

**Fix.** Opening for writing, and changing attributes by name, first ask about every name as `open` does about the first. Those
that someone else has changed are no longer links. It costs a linked file one more round trip.

**Test.** `tests/faults/saving/rewriting_a_file_spares_what_replaced_its_hard_link.py`.
