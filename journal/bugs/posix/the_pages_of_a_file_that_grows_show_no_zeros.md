# `sendfile` can give zeros for bytes that the same mount is appending

**Open.** **Found by** moving a test of `read` to `sendfile`, once `read` no longer used the kernel's pages.

**How it shows.** One program appends to a file while another follows it with `sendfile` through the same mount. Now and then the reader gets zeros in place of one append:
in 3 of 20 runs of 1,000 appends. 0.7.0 has it too (1 of 60 runs of a release build). `read` does not use these pages, and others' appends showed no zeros in 20 runs.

**Cause.** This is reasoned, not traced. The kernel fills a file's last page with zeros. Once the mount has answered an append, the kernel raises the size before it drops that page.
`filemap_splice_read` takes its pages first and the size afterwards, so it can pair the old page with the new size.

**Failed attempt.** A short read of pages fetched again if the mount had lengthened the file meanwhile. Zeros came in 3 of 2,009 calls that gave bytes, against 3 of 1,983 without the change.

**Narrowed.** Before it answers a write, the mount now drops the written pages if the kernel has read any since the last. So no old page is in the cache when the size rises.
That is reasoned too: this time no zeros showed with or without it. 0.8.0 passed 180 runs, and a build without the drop 130. Nor did stopping the mount between the write and the read show any, in 800 tries.

**Why no fix is complete.** A `sendfile` may take the last page, lose its processor, and read the size after a whole append. The kernel takes that page out of the cache before it tells the mount of the write, so the mount
can neither fill it nor learn who holds it. It could refuse to give a partly filled page, but a mapping's fault is the same request, and would get `SIGBUS`.

**A second look** tried to refute that, by reasoning about the kernel's source.

| Idea | Why it fails |
| --- | --- |
| Append through the kernel's pages, which then get the bytes before the size rises | The kernel splits such a write at pages, so appends no longer stay whole. The page is also wrong if another's append came first. |
| Give readers an inode of their own, and store the new bytes in its last page | A store raises the size before it copies, and the reader does not lock the page. |
| Wait for whoever holds the old page | No notice waits for a reference, and no request marks the end of a `sendfile`. |

Any rise of the size can meet a held page, so others' appends can in principle show zeros too. The claim stands. It ends with a kernel whose `sendfile` honours `FOPEN_DIRECT_IO`.

**Test.** `test_the_pages_of_a_file_that_grows_show_no_zeros[True-sent]` in `tests/test_mount_pages.py`, marked as expected to fail.
