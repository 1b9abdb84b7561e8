# An fsspec append returned before it was published or flushed

**Found by** an independent test of the Python package.

**How it showed.** Another session missed 50 of 50 appends. With `flush=True` in a partition, `flush()` succeeded and the line was
lost with the site.

**Cause.** Only `close` waited.

**Fix.** Each `flush()` that has appended waits, as other writes do. That costs it a publication, and with `flush=True` a
wide-area round trip.

**Test.** The case of this name. After each append it reads in an open session at the writer's node, and in a new one at another node.
A session that is already open there may hear of the publication later.
