# Deleting a late file lost writes that it had not shown

**Found by.** an independent test of renames.

**How it showed.** A user added a late file to the renamed log, and deleted it. A synced line from a site that was still cut off
was then in no file.

**Cause.** All writes that one rename missed go to one late file, and a delete took those that arrived after it too, since they sort before it.

**Fix.** The delete of a late file reads it first, and removes only that, as a rename would. A later arrival brings the file back. It costs a
read, so it waits at a site that gives no views. Full sites take it as they take a delete.

**Test.** The case of this name.
