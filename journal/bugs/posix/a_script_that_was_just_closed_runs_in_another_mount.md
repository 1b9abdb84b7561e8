# A script that another mount had just closed did not start

**Found by.** an independent test of the mount.

**How it showed.** `exec` gave `EACCES` for a file that another mount had made executable and closed.

**Cause.** A look-up repeated a cached hit, on the ground that whatever uses the file asks its panel. But the kernel decides many
calls from the look-up's kind, mode and size alone.

**Fix.** Every look-up asks the name's panel. That ends the kind, and brings `stat` under close-to-open. It costs a round trip
within the site for each component of a path, where a cached hit had cost none. A `stat` four levels down took 2.5 ms in one run of a debug build
on a busy machine, against 0.06 ms in a release build of 0.4.0.

**Test.** The case of this name.
