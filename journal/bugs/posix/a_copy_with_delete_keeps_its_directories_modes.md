# `cp -r --delete` narrowed the modes of directories

**Found by.** An independent test of the fixes.

**How it showed.** Mode 2775 became 2755 in an implicit directory whose files were all replaced.

**Cause.** An unreleased [fix](a_copy_that_replaces_all_files_keeps_an_implicit_directory.md) first made it explicit with the
default mode, and a copy is no more open than what it replaces.

**Fix.** It is made with its source's mode, which costs one look-up for each such directory.

**Test.** The case of this name.
