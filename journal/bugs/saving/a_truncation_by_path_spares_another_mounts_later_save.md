# `truncate` erased what another mount saved after it had returned

**Found by** an independent test of the mount, which compared random calls in two mounts with a local folder.

**How it showed.** While a program had a file open for writing, another in its mount called `truncate` on the path. A second mount then saved the file, and 22 of 40 ended empty.

**Cause.** A change to a file that is open for writing is only queued, since its `close` waits for it. But the caller of `truncate` closes nothing.

**Fix.** `truncate` always catches up first, and returns once it is acknowledged and announced, as it did for a closed file.

**Test.** The case of this name.
