# A rename onto a directory replaced a file that an early session had created there

**How it showed.** An early session with a backlog created `to/x`. A later rename of `from` onto `to` succeeded, and the file was gone.

**Cause.** The rename finds what sharers of the directory's lock have written by a roundup, which passes over logs that are held back.

**Fix.** An early session tells where its writes end when it gives up a shared lock. The exclusive lock waits for that, and shared ones do not.

**Test.** The case of this name.
