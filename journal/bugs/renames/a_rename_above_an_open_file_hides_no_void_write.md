# A rename of a directory made `close` succeed for a void write below it

**Found by** an independent test of the mount.

**How it showed.** Another mount removed an open file. The job wrote a line, renamed the parent and closed the file, with no error.

**Cause.** The rename moved every inode below the directory, and took all their writes for saved.

**Fix.** The mount first looks at each open file below. A removal between that look and the rename's own is still missed.

**Test.** The case of this name.
