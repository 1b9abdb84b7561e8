# Another mount went on showing a directory that `rmdir` had removed

**Found by.** An existing test, in CI. No release had it.

**How it showed.** After `rm -r` of a directory that existed only through its files, a second mount still found it, in 2 of 3 runs.

**Cause.** `rmdir` now removes only what it has seen, by another kind of record. The index counted only plain deletes when asked what had become of a directory.

**Fix.** It counts both.

**Cost.** None.

**Test.** `test_a_remembered_directory_can_vanish_or_become_something_else`.
