# `plait run` does not end after `kill -INT` if its script has a background process

**Found by** an independent test of `plait run`. The last release exits with 130 at once.

**How it showed.** The shell died, and the run waited for as long as the background process lived.

**Cause.** After a signal that no terminal sent, the run passes it on to the leftovers and waits for them. A shell starts background
processes with `SIGINT` and `SIGQUIT` ignored.

**Fix.** None yet. Leftovers could get `SIGTERM` in place of those two. Meanwhile a second signal ends the wait.

**Test.** The case of this name, which still fails.
