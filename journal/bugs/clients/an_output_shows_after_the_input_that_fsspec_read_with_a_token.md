# An output showed without an input that fsspec had read with `after=`

**Found by.** An independent test of the clients.

**How it showed.** The write returned as flushed while the input was still on its way, and the site was then lost.

**Cause.** Each token and each time-out had a session of its own.

**Fix.** `after` is a wait in the shared session. Sessions with different time-outs pass their causes on. [Every read is a cause](../../reads-as-causes.md).

**Cost.** A write and a publication at each change between two time-outs.

**Test.** The case of this name.
