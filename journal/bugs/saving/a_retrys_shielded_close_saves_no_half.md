# A retry saved half a file that its handler had opened

**Found by** an independent test of the fixes.

**How it showed.** An `except` block opened the file for the next try. That failed too, and the same block's close under `gather` saved the half.

**Cause.** [The handler that opened a file](a_clean_up_saves_its_own_report_by_a_shielded_close.md) was spared for good.

**Fix.** It is spared only until its task writes outside any handler. It costs nothing. By reading, a try that fails before its first write still saves an empty file.

**Test.** The case of this name.
