# A shell kept a job's warning from its program

**Found by** an independent test of `plait run`.

**How it showed.** `SIGTERM` killed `sh -c 'prog > out; ...'`. `prog` wrote no checkpoint, and `plait run` waited for it past the
job's limit.

**Cause.** Only the command got the signal, and a shell that dies does not pass it on.

**Fix.** If the command fails after a signal, the processes that it leaves get that signal too, and are awaited. They first have 2
s, so that the reader of a pipe can finish its output.

**Test.** `tests/faults/posix/a_warned_job_saves_before_its_limit.py`.
