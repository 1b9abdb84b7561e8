# Damaged packs did not mend each other beside a large file

**Found by.** An independent test of the disks.

**How it showed.** Each of two packed copies had one flipped bit, in a batch that also had blocks of a large file. All files could
be read, but the batch stayed listed as missing, and `declare-lost --force` took 28 sound files.

**Cause.** The search for the large write's commit looked in segments alone.

**Fix.** It looks in packs too.

**Test.** The case of this name.
