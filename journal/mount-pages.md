# The kernel's pages, and what FUSE does not say

## The problem
Files are opened for direct I/O, but `mmap` and `sendfile` go through the kernel's pages all the same. On Linux 7.3,
`read` gave `NEW-NEW` and then `sendfile` gave `old-old`; `sendfile` ended at an old size; and writing back a mapped
page erased five bytes that another session had put in it. `pwritev2` with `RWF_APPEND` turned `aaOTHER` into `aabbR`.

## Old pages
| Option | Verdict |
| --- | --- |
| Refuse mappings | Breaks SQLite's WAL, linkers and numpy, and does nothing for `sendfile`. Not tried. |
| Drop a file's pages when a read of that file shows a change | A marker in another file still comes first. Not tried. |
| Drop all pages whenever the session sees a new write | A program that runs from the mount would fault all day. Not tried. |
| Before an answer that follows a new write, check the files that have pages | Built first. A test failed: a file with no pages yet still has an old size in the kernel. |
| The same for all files that are open for reading, in one question | Chosen. It costs one round trip for each cut that brings news, and only while such files are open. |

This is also what keeping pages for `read` would need. Dropping pages waits for the file's reads of pages, write-backs and
truncations, so those answers never wait for it. A read of pages can therefore show something newer while another file's pages stay old
until the next call. No notice sets a size, so the mount stores the file's last byte, which raises it. It first trusted the sizes
that its own writes and `stat`s had given the kernel; with six racing programs, `sendfile` then came up short 6 times in 5,700 calls of all
kinds, and never once it went by the least size that the kernel can have.

A thread that drops pages cannot be killed while it waits. `SIGKILL` at that moment, with a read of pages unanswered, should leave
the process until `umount -f`. That is reasoned from the kernel's source and was not seen.

## Write-backs
The mount keeps the bytes that it gave the kernel for a file that is open for writing, and writes only what differs. Past
512 MiB it makes the kernel drop the file's pages; filling a mapping of 700 MiB took 8.9 s and 830 MiB in a debug build. Reading the
originals again from a pinned view would need no memory, but after one write-back no view has them.

Exact differences make up to 512 operations a page for small 64-bit integers. So a write-back with over 256 changes joins them
across gaps under 64 bytes, where the site still has the original bytes. A write into such a gap that has not reached the site is
lost to it. Closing that needs one operation with a mask. Seconds to fill a mapping, one run each at a load of 30:

| Data | Whole pages (release build) | Differences (debug build) |
| --- | --- | --- |
| 64 MiB, random | 0.24 | 0.75 |
| 64 MiB, counting integers | 0.38 | 0.71 |
| 8 MiB, one byte in 512 | 0.04, and 0.02 to read | 0.16, and 0.33 to read |

## `RWF_APPEND`
FUSE sends it as a plain write at the kernel's idea of the size. Taking every write at that offset for an append would misplace
the bytes of programs that fill one file from several machines. The mount reads the caller's flags from `/proc/PID/syscall`
instead. It does so for every write with an offset, since the kernel may drop a size that the mount has told it. A write of 4 KiB took
60 µs (43 to 164) against 36 (21 to 93) with `O_APPEND`, which needs no such look: seven runs of a debug build at a load of 30.
It cannot see `io_uring`, or a caller that it may not trace.
