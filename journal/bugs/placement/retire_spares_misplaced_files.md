# `retire` destroyed a running site's misplaced files

**Found by.** An independent test of placed containers.

**How it showed.** A restored site had taken a put before it knew of the placement. `retire` succeeded, and no site had the file.

**Cause.** The proof compares ranges of lanes. The other sites held the range, but with the file's record and bytes emptied.

**Fix.** `retire` refuses while the site lists a misplaced file. [The design](../../last-copies.md).

**Cost.** The operator must dismiss the files first.

**Test.** `tests/faults/placement/retire_spares_misplaced_files.py`.
