# A job in a removed directory overwrote what a put later made below its name

**Found by** an independent test of the mount.

**How it showed.** After `plait rm -r c/work` and `plait put - c/work/out`, the old job's `echo stale > out` succeeded.

**Cause.** The mount took any implicit directory that followed a removal for names that had been made during it. A recursive delete also left no record for implicit directories below its top.

**Fix.** A directory outlasts its removal only if this mount has made a name that is still in it, which takes one listing to tell. A recursive delete writes a record for each implicit directory.

**Test.** The case of this name, and `tests/test_late_files.py`.
