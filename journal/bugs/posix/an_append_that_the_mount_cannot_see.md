# An unseen `RWF_APPEND` can cover bytes that the site does not show yet

**Open.** The argument below was taken to show that no fix exists. [One is left to try](../../no-fix.md#an-unseen-rwf_append).

**How it shows.** During a partition, a write with `RWF_APPEND` through `io_uring` overwrote the line that another site had appended.

**Cause.** `generic_write_checks` turns the flag into the kernel's size before FUSE sees the write, and the request has only the file's flags. So it equals that of a `pwrite` at the end. If two sites each send one,
two appenders need both lines, and two writers of the same share of a file need one. No rule on the requests gives both.

**Attempts to refute that** are in [the table of options](../../mount-pages.md#rwf_append). The last two asked whether the kernel's lock or a repeated call tells the two apart. The lock does not. A repeated call does,
but only if every unseen write that lengthens a file fails once.

**That breaks ordinary programs.** With `EINTR` injected into their first `write` by `strace`, `seq`, `sed`, `awk`, `gzip` and `sort` each failed and wrote nothing. Only `dd` and Python repeated the call.

**Test.** `test_an_append_that_the_mount_cannot_see_keeps_what_the_site_does_not_show_yet` in `tests/test_mount_pages.py`, expected to fail.
