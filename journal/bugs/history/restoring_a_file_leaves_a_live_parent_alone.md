# Restoring one file opened and backdated a directory that was in use

**Found by.** an independent test of restores and copies.

**How it showed.** Without `--overwrite`, `restore` brings back only what is missing, also above its path. A directory was removed, and a `put` made it again. Restoring one of its old files took it from mode 755 to 777, and its mtime back by years. With an old mode of 555 it is closed instead. It failed in 3 of 3 runs, and passed in 2 of 2 without the trigger. 0.12.0 passes.

**Cause.** `make_parents` takes a directory for missing if it has no record, though files below it make it exist.

**Fix.** Only a parent that does not exist at all is restored.

**Cost.** None.

**Test.** The case of this name.
