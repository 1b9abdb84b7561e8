# A damaged copy of a version that only history kept was not mended

**Found by.** An independent test of the code's assumptions.

**How it showed.** A bit flipped while the other holder was down. The site called itself healthy with one sound copy, and replacing that disk lost the version.

**Cause.** What was sound of the batch counted as a copy, and sweeps sought only the blocks that a view needs.

**Fix.** A sweep also finds the archived blocks that its disk lacks, and asks the site's other holders. Until all have answered, the status counts them as short of copies. No flush waits for them.

**Cost.** A pack's lists of ranges are read whenever a region with archived blocks is listed.

**Test.** tests/faults/history/a_damaged_copy_of_what_history_keeps_is_mended.py
