# A rollback to a snapshot left narrower modes, and said nothing

**Found by.** an independent test of the manual's recipes.

**How it showed.** After `chmod -R go-rwx`, `cp -r --delete` from a snapshot exited 0 with 700 where the snapshot has 755.

**Cause.** Two promises disagree: a rollback gives the snapshot's state, and no copy is more open than what it replaces.

**Fix.** The modes still stay narrow, since opening files that somebody has closed cannot be undone. A copy from a snapshot or the past now says how many it left so, and the manual names `restore --overwrite` for exact modes.

**Cost.** None.

**Test.** The case of this name.
