# An appender's `ftruncate(0)` left the tail of another site's rewrite

**Found by** reading the code. A case then showed it.

**How it showed.** One site wrote half a file after `O_TRUNC`, an appender at another emptied it and added a line, and the first wrote the rest. Both succeeded. The file was the line, zeros and the second half.

**Cause.** That truncation applied, but voided nobody's writes.

**Fix.** [The last truncation wins](../../last-truncation.md). The rest is void, and its writer gets `ESTALE`.

**Test.** The case of this name.
