# `sendfile` can give zeros for bytes that the same mount is appending

**Open.** **Found by** moving a test of `read` to `sendfile`, once `read` no longer used the kernel's pages.

**How it shows.** One program appends to a file while another follows it with `sendfile` through the same mount. Now and then the reader gets zeros in place of one append:
in 3 of 20 runs of 1,000 appends. 0.7.0 has it too (1 of 60 runs of a release build). `read` does not use these pages, and others' appends showed no zeros in 20 runs.

**Cause.** This is reasoned, not traced. The kernel fills a file's last page with zeros. Once the mount has answered an append, the kernel raises the size before it drops that page.
`filemap_splice_read` takes its pages first and the size afterwards, so it can pair the old page with the new size.

**Failed attempt.** A short read of pages fetched again if the mount had lengthened the file meanwhile. Zeros came in 3 of 2,009 calls that gave bytes, against 3 of 1,983 without the change.

**Not tried.** With `--cache-reads`, 0.7.0 dropped the written pages before it answered a write, and it passes 70 runs of 70 that way. That drop went with the option's effect.
It makes a thread that cannot be killed wait for reads under way, and [such a wait has hung a mount](pages_never_go_behind_another_page.md). Nor can it take back a page that `sendfile` already holds.

**Test.** `test_the_pages_of_a_file_that_grows_show_no_zeros[True-sent]` in `tests/test_mount_pages.py`, marked as expected to fail.
