# A hard link's inode number changes

**Found by** an independent test of the mount.

**How it showed.** A listing gave another number than `stat`, and both names got a new one once the kernel had forgotten them.

**Cause.** The number followed from whichever name was looked up first.

**Fix.** The mount keeps a linked file's number under its identity.

**Cost.** Two entries in the mount's table of numbers for each linked file that it has shown.

**Test.** `tests/faults/mount/a_hard_link_keeps_its_inode_number.py`.
