# A write to one name of a hard link overwrote the other

**Found by** an independent test of the mount.

**How it showed.** A mount ran `ln data copy`, and another changed `data`. The first mount's `echo mine > copy` then replaced `data`, and left
`copy` as it was.

**Cause.** The look-up found `copy` unchanged, and gave the shared inode. The `open` then saw the change to `data`, and kept the inode for that name.

**Fix.** A look-up of a later name checks the first too, which costs it a round trip. If the first changes after that, a closed inode stays
with the unchanged names, so a call that is under way acts as if it came before the change.

**Test.** The case of this name.
