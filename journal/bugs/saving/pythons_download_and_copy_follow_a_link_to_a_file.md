# Python's `download` and `copy` put a dangling link in a file's place

**Found by.** An independent test of the clients.

**How it showed.** The source was a relative link to a file. Both calls succeeded, and the old target was gone.

**Cause.** They took a final link as it was, though the manual says that calls follow links.

**Fix.** A link to a regular file stands for that file. A `copy` takes one more look-up.

**Test.** The case of this name.
