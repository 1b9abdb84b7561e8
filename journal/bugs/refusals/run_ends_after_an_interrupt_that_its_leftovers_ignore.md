# `plait run` does not end after `kill -INT` if its script has a background process

**Found by** an independent test of `plait run`. The last release exits with 130 at once.

**How it showed.** The shell died, and the run waited for as long as the background process lived.

**Cause.** After a signal that no terminal sent, the run passes it on to the leftovers and waits for them. A shell starts background
processes with `SIGINT` and `SIGQUIT` ignored.

**Fix.** A leftover that ignores one of those two gets `SIGTERM` in its place. Others still get the signal that they may handle.

**Test.** The case of this name.
