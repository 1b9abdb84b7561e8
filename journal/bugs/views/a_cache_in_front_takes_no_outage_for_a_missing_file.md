# Behind fsspec's caches, an outage said that files do not exist

**Found by.** An independent test of the clients.

**How it showed.** With the nodes paused, `exists` and `in` gave `False`, and `getitems` left keys out.

**Cause.** The caches inherit methods that take any error for a missing file.

**Fix.** In front of Plait they raise, as its own do.

**Test.** The case of this name.
