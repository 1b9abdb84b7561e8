# fsspec's `copy` mixed a tree's versions, and made a FIFO a regular file

**Found by.** A reading of the code.

**How it showed.** A writer changed a tree's first and last file during the copy, which then had only the second change. A FIFO arrived in another container as an empty file.

**Cause.** Each file was read at the latest view. The copy between containers, which dates a file now, took every kind for a regular one.

**Fix.** One view serves the listing and every file. Only a list of sources with a list of targets reads anew for each item, since that may copy what an earlier one has made. Other kinds go the way of `plait cp`.

**Cost.** The view holds back freeing until the copy ends.

**Test.** `tests/test_fsspec_copies.py`.
