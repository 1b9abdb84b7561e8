# A file in a dropped generator was not saved, and the process exited with 0

**Found by.** An independent test of the clients.

**How it showed.** A consumer took all records by `zip`, or left with `break`. The file was missing.

**Cause.** The error that made the loss known was raised into the generator's finaliser, which drops it.

**Fix.** A write that ends with its generator counts as dropped: it warns, and fails the process. So does one in an asynchronous
generator that is cancelled with no coroutine waiting for it.

**Test.** The case of this name.
