# Another site showed a list's last file first, if it was in another container

**Found by.** An independent test of the clients.

**How it showed.** fsspec's `pipe` wrote 20 MB and then a marker. The other site showed the marker 3.9 s before the data.

**Cause.** Each container has its own session. The call published the earlier one, and passed no token.

**Fix.** [Every read is a cause](../../reads-as-causes.md).

**Cost.** One wait at the site for each change of container.

**Test.** The case of this name.
