# A rename above a replaced directory led its job into the successor

**Found by** an independent test of the mount.

**How it showed.** Another mount moved `run/work` aside and made it again. The job's own mount renamed `run`, and the job then overwrote a file of the new directory.

**Cause.** A rename gave every inode below it a new beginning, also one whose directory had gone unnoticed.

**Fix.** The mount first looks at each directory below that it has an inode for. That costs a call for each, 64 at a time.

**Test.** The case of this name.
