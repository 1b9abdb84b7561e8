# Closing a file in mode "r+" undid another session's change of its attributes

**Found by** an independent test, before a release.

**Cause.** The close put the attributes that the file had at its opening, and checked only that its bytes were the same.

**Fix.** It compares the mode and the metadata too, and raises `StaleError`.

**Test.** The case of this name.
