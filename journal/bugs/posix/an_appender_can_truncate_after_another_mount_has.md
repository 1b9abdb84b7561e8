# An appender could not truncate a file that another mount had emptied

**Found by** an independent test of the mount.

**How it showed.** A job with a log open in mode `"a"` called `ftruncate` after another mount had emptied the log. It got `ESTALE`, and the run failed.

**Cause.** A handle that was opened write-only, or created its file, forgot that it appends.

**Fix.** It keeps that flag.

**Test.** The case of this name.
