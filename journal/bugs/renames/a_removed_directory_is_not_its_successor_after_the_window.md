# A job that was idle for the retention window wrote into its directory's successor

**Found by** an independent test of the mount.

**How it showed.** Another mount removed the job's directory and made it again. Once the delete was freed, the job overwrote a file of the new one.

**Cause.** The mount asked what had become of a directory only at its next use. By then nothing told a successor from a second `mkdir` of the same one.

**Fix.** Twice a minute, or more often with a short window, the mount looks at the explicit directories that it has inodes for, 1,000 to a call. It remembers one that was missing.
To take every unexplained beginning for a successor would have failed idle jobs whose directory two sites had made. An implicit directory, or a mount that is
itself stopped for the window, can still be misled.

**Test.** The case of this name.
