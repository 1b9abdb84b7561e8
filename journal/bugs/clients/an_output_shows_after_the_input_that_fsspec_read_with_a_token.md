# An output showed without an input that fsspec had read with `after=`

**Found by.** An independent test of the clients.

**How it showed.** The write returned as flushed while the input was still on its way, and the site was then lost.

**Cause.** Each token and each time-out had a session of its own.

**Fix.** `after` is a wait in the shared session. All time-outs share that session. [Every read is a cause](../../reads-as-causes.md).

**Cost.** None.

**Test.** The case of this name.
