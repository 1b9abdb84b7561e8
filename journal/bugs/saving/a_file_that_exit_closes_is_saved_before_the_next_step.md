# An exit did not wait for its files to be saved

**Found by** an independent test of the mount.

**How it showed.** With the site paused for 3 s, `cmd >> file` ended after 1 s. The next step renamed the file without the line.

**Cause.** The mount gives up a call whose thread is dying, and took every exiting thread for that.

**Fix.** It reads the exit status too, and gives up only if a signal caused the exit. A normal exit now waits for up to
`--timeout`.

**Test.** `tests/faults/saving/a_file_that_exit_closes_is_saved_before_the_next_step.py`.
