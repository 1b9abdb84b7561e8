# `cp -r --delete` refused a tree in which a directory and its link had changed places

**Found by.** an independent test of restores and copies.

**How it showed.** `--delete` first removes what the source has as another kind. The target had `lib/` and `lib64 -> lib`, and the source `lib64/` and `lib -> lib64`. An upload, a download and a copy within the container each copied nothing, and said that `lib` "would be replaced by a link to itself". It failed in 3 of 3 runs, and passed in 2 of 2 without the trigger. 0.12.0 passes.

**Cause.** `delete_remote` and `check_local_dirs` follow the new link through the old target. That passes through `lib64`, a link which the same copy replaces.

**Fix.** The check before the deletes passes over a link that ends inside the source, since the copy brings that along.

**Cost.** None.

**Test.** The case of this name.
