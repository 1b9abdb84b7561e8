# An fsspec process missed another's finished write

**Found by** an independent test of the Python package.

**How it showed.** A reader got the old bytes, for seconds if its node was cut off.

**Cause.** Only a session's first view was sure to have all that was published.

**Fix.** Each call first waits for a round of the site, which is its cost.

**Test.** The case of this name.
