# A session that is open at another node misses an fsspec append that has returned

**Found by.** An independent test of the Python clients.

**How it showed.** 113 and 54 of 1,500 reads through `plait.connect` lacked the last append. Reads through fsspec had all.

**Cause.** A write returns once its own node has the published cut. A session reads at whichever cut its node has heard of, and fsspec first asks a majority.

**Fix.** Open.

**Failed attempts.** A session's `get` was timed with that question before it. The median for 4 KiB rose from 0.30 to 1.90 ms (501 of each, three nodes, 32 cores with a load of 150). That was not built into sessions: it puts a probe behind each of thousands of readers' calls, and no run at that scale has been made. Having the writer wait for every node fails as soon as one is slow, since that serves reads for 0.8 s more.

**Test.** The case of this name, which may fail.

**Since 0.14.0** what is left is [a limit in the manual](../../limits.md), and `another_process_sees_an_fsspec_append_that_has_returned` asserts that.
