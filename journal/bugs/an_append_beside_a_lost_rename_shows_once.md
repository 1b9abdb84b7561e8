# An append shows twice after a lost rename is undone

**Found by.** An independent test of the fixes for `declare-lost`.

**How it showed.** A survivor appended to a log through a mount, while a lost site's rename of it was held back. The declaration
undid the rename. The line was then in the log, and also in a late file.

**Cause.** The rows of a late file are made from the departure as it arrives, and count in every view that has it. Whether it is
undone depends on the records at another path.

**Fix.** None yet. Left to try: look up the old path's version whenever a late file is read, if a range is lost.

**Test.** The case of this name, which is expected to fail.
