# `restore` linked a name to a newer file

**Found by.** an independent test of history.

**How it showed.** A job replaced a hard link's first name once that was back. The second name then got the job's bytes.

**Cause.** The link went by path alone.

**Fix.** Under the claim of both names, the first must still be the restore's own put, unchanged. Otherwise the second gets a copy of the old bytes, and later names link to that.

**Cost.** None.

**Test.** The case of this name.
