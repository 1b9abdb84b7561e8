# `restore --overwrite` wrote unchanged files again

**Found by.** an independent test of whole workflows.

**How it showed.** After a plain restore it replaced all that this had brought back, and a job's open log went stale.

**Cause.** It compared records, and a restored file has a new one.

**Fix.** With and without `--overwrite`, a file is unchanged if its attributes and bytes are.

**Cost.** Such files are read.

**Test.** The case of this name.
