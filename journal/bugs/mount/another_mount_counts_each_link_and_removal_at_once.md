# A link count is wrong in another mount

**How it showed.** Two jobs in two mounts held GNU `sem` at once, since it counts its holders by `st_nlink`. Later ones hung at a count of 2 for one name.
In a new mount `rsync -aH` and `cp -a` copied no link.

**Cause.** The count came from the mount's table of inodes: the names that it had happened to look up, also after others had removed them.

**Fix.** A `stat` of a file that lists other names asks the site which of those are left. Whoever links or removes one releases the claim of the file's links, so one question
to that claim's voters, beside the look, makes the count current. A file that was never linked costs no more.

**Test.** `tests/test_link_counts.py`.
