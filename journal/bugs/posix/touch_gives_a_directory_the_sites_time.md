# `touch` gave a directory the time of the mount's machine

**Found by.** an independent test of the mount.

**How it showed.** With a clock five hours behind, a touched directory or link was older than a file written before.

**Cause.** Only regular files took the site's time.

**Fix.** The others take the time that a write of the session would get.

**Test.** The case of this name.
