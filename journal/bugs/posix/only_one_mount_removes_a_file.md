# Two mounts both removed or renamed one file

**Found by.** an independent test of the mount.

**How it showed.** Workers that claim a task by removing or renaming its file both won.

**Cause.** `unlink` never checked that the name existed, and nothing kept two removals or renames of it apart.

**Fix.** `unlink`, `rmdir` and `rename` take the name's lock, as exclusive creation does, and look again under it. That costs two
more round trips, and these calls now fail while most of the site's nodes are down. Python's calls and other sites take no part.

**Test.** The case of this name, with its three variants.
