# Deleting a late file loses writes that it had not shown

**Found by.** an independent test of renames.

**How it showed.** A user added a late file to the renamed log, and deleted it. A synced line from a site that was still cut off
was then in no file.

**Cause.** All writes that one rename missed go to one late file, and a delete takes those that arrive after it too.

**Fix.** None yet.

**Test.** The case of this name, which is expected to fail.
