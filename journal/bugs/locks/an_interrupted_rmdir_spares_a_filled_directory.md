# An interrupted `rmdir` succeeded on a directory with a file in it

**How it showed.** After a restart of the site or a 10 s stall, a mount's `rmdir` returned 0 though another mount had put a file there meanwhile.

**Cause.** The session regained its lost claim, and checked only that the name still had the same directory before it sent the delete again.

**Fix.** With the directory's tree regained, it gathers what the site has acknowledged and lists one entry. If there is one, the removal fails with `ENOTEMPTY`.

**What is left.** If an earlier node may have stored the delete, the call fails with `EIO`, because `ENOTEMPTY` would promise that nothing has changed.

**Test.** The simulator's `an_interrupted_rmdir_spares_a_filled_directory`.
