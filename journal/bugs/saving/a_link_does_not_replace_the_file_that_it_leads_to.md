# A link replaced the file that it led to

**Found by** an independent test of the copy commands.

**How it showed.** `plait mv latest run7.bam` and `plait cp -r` exited 0, and left a link to itself in place of the only copy.

**Cause.** Only fsspec's `mv` had the check.

**Fix.** `Session::ends` refuses it for every caller, and a link no longer takes `mv`'s short cut. A merging copy refuses a link
whose text names its own path, where a file is. Moving a link costs two more look-ups.

**Test.** The case of this name, and `test_a_merge_replaces_no_file_with_a_link_to_it`.
