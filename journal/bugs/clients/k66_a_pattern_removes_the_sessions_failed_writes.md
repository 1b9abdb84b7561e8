# `fs.rm` of a pattern succeeded, and the session's failed writes then appeared

**Found by.** An independent test of the clients.

**How it showed.** A `put_many` raised, and the job cleaned up with `fs.rm("c/out/*")`. Between 51 and 97 of 400 files were left.

**Cause.** The pattern was expanded while the failed call's writes were still under way.

**Fix.** `rm`, `mv` and `copy` wait for the session's failed writes before they expand anything.

**Cost.** None, unless a write has failed.

**Test.** The case of this name.
