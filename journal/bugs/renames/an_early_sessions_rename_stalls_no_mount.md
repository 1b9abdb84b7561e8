# An early session's rename stalled the mounts

**Found by.** an independent test of renames.

**How it showed.** An early session renamed a directory during a backlog. Mounts at its site then waited 30 s and gave `EIO` for
every path below the same outermost directory. Release 0.4.0 does not.

**Cause.** The rename was announced under that outermost directory, though it could not be published until the backlog had arrived.

**Fix.** An early session announces it there only if it is published within 2 s. Otherwise only the two names themselves wait, and a write
below the old one that is closed meanwhile goes to a late file, as with another site's rename.

**Test.** The case of this name.
