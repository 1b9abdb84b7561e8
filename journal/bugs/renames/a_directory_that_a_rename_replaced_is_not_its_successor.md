# A job in a directory that a rename had replaced overwrote the new one's files

**Found by.** an independent test of the mount.

**How it showed.** A job's directory was still empty when another mount ran `mv -T` over it. The job's `echo stale > out` then replaced the
new directory's file.

**Cause.** The rename put its record over the old one, which looks like two sites that make one directory side by side.

**Fix.** Such a rename first writes a departure at its target that takes nothing. That costs it one more round trip. If the rename then fails,
the directory stays, but programs inside get `ESTALE` once another site makes it too.

**Test.** The case of this name.
