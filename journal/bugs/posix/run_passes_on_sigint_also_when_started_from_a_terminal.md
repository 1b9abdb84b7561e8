# `plait run` swallowed `kill -INT`

**Found by** an independent test of `plait run`.

**How it showed.** With a terminal as its input, the command ran on, and the exit code was 0.

**Cause.** It took every `SIGINT` and `SIGQUIT` for a key, which the terminal sends to the command too.

**Fix.** It passes on all but those whose sender is the kernel.

**Test.** `tests/faults/posix/run_passes_on_sigint_also_when_started_from_a_terminal.py`.
