# `plait run` succeeded though its output went to a file under the mount

**Found by** an independent test of `plait run`.

**How it showed.** `plait run c work -- aligner > work/out` wrote a token, and `out` was not in the container.

**Cause.** The shell opens the file on the local disk, before the mount hides it.

**Fix.** The run refuses to start if its standard output is a file below its directory. That also refuses a log that was meant to be local, which must now go elsewhere.

**Test.** The case of this name.
