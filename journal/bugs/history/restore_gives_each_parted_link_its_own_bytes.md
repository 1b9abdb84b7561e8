# `restore` joined files that had once been linked

**Found by.** an independent test of history.

**How it showed.** Two names had parted and had other bytes, with one size and mtime. Both came back with the first's bytes.

**Cause.** A common origin and equal attributes passed for one file.

**Fix.** Two names are one file only if `is_link_of` says so and they have had the same writes.

**Cost.** None.

**Test.** The case of this name.
