# After a refused write, `rm -rf` in a mount leaves empty files and directories

**Found by** an independent test of the mount. The last release removes the tree.

**How it showed.** At a quota, `rm -rf` failed with `EDQUOT` for each empty entry that it met before a file with bytes. The bytes were freed.

**Cause.** The fence refuses to remove what is empty, since that can be a sign of success. The mount's manual says so, but the guarantees
say that deletes go on.

**Fix.** Once a program has had the error, an empty entry can go from a directory that is open, as it is under `rm -r`, `find -delete` and
`shutil.rmtree`. The removal of an empty marker by its name is still refused. The cost: a program that ignores the error can remove a marker from a
directory that happens to be open. To let all removals pass after the error would have undone the fence for every such marker.

**Test.** The case of this name.
