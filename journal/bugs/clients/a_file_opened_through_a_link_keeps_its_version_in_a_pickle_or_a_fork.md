# An open file gave another file's bytes in a fork or a pickle, once its link had moved

**Found by.** An independent test of the clients.

**How it showed.** A file of 1 MiB was opened as `latest/data`, and `latest` then moved. A minute later, a pickle and a forked worker read the new target, with no error.

**Cause.** An open file moves on to newer cuts while its resolved path is unchanged there. The other process opened the name at that cut.

**Fix.** The pin has the resolved path, and the file is opened again by that.

**Cost.** A pickle of an open file does not pass between this release and earlier ones.

**Test.** The case of this name.
