# After a refused write, `rm -rf` in a mount leaves empty files and directories

**Found by** an independent test of the mount. The last release removes the tree.

**How it showed.** At a quota, `rm -rf` failed with `EDQUOT` for each empty entry that it met before a file with bytes. The bytes were freed.

**Cause.** The fence refuses to remove what is empty, since that can be a sign of success. The mount's manual says so, but the guarantees
say that deletes go on.

**Fix.** None yet: it is the price of the fence. A second `rm -rf` finishes the work once there is room.

**Test.** The case of this name, which still fails.
