# A job in an empty directory that a rename has replaced writes into the new one

**Found by** an independent test of the mount.

**How it showed.** Another mount ran `mv -T done run/work`. The job's `echo stale > out` then replaced the new directory's file.

**Cause.** The rename puts its record over the target's, which looks like a second `mkdir` of the same directory.

**Fix.** None yet. All parts of a rename share one key, so it cannot also delete the target, and a delete before it would not be atomic. The put needs a mark of its own.

**Test.** The case of this name, which still fails.
