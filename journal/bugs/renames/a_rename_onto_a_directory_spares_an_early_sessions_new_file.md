# A rename onto a directory replaced a file that an early session had created there

**How it showed.** An early session with a backlog created `to/x`. A later rename of `from` onto `to` succeeded, and the file was gone.
Likewise an exclusive creation of `to/x` replaced the file that an early session had brought there by renaming a directory.

**Cause.** The rename finds what sharers of the directory's lock have written by a roundup, which passes over logs that are held back.
Sharers ignored all early sessions.

**Fix.** An early session tells where its writes end when it gives up a shared lock. The exclusive lock waits for that, and shared ones
wait for an early session that has had the lock alone.

**Test.** The case of this name, and `an_exclusive_create_spares_what_an_early_session_renamed_there`.
