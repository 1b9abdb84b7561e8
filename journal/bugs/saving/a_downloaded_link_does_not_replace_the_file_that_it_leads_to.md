# A download replaced a local file with a link to itself

**Found by.** An independent test of the clients.

**How it showed.** A job had staged its input by an absolute link. A download of its directory into the project exited 0, and the
input, which was never in the container, was gone.

**Cause.** Only copies into a container had the check.

**Fix.** A download refuses a link that leads to the regular file that it would replace.

**Test.** The case of this name.
