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
truncations, so those answers never wait for it. A read of pages does, and [leaves the waiting reads out](bugs/posix/pages_never_go_behind_another_page.md). No notice sets a size, so the mount stores the file's last byte, which raises it. It first trusted the sizes
that its own writes and `stat`s had given the kernel; with six racing programs, `sendfile` then came up short 6 times in 5,700 calls of all
kinds, and never once it went by the least size that the kernel can have.

A thread that drops pages cannot be killed while it waits. `SIGKILL` at that moment, with a read of pages unanswered, should leave
the process until `umount -f`. That is reasoned from the kernel's source and was not seen.

## Write-backs
The mount keeps the bytes that it gave the kernel for a file that is open for writing, and writes only what differs. Past
512 MiB it makes the kernel drop the file's pages; filling a mapping of 700 MiB took 8.9 s and 830 MiB in a debug build. Reading the
originals again from a pinned view would need no memory, but after one write-back no view has them.

Exact differences make up to 512 operations a page for small 64-bit integers, and as many pieces, of which a rename may name a million.

| Design for dense changes | Verdict |
| --- | --- |
| Join changes across gaps under 64 bytes, where the site still has the original bytes | Built first. It erases a write into a gap that has not reached the site, as when two sites fill alternate columns. |
| An operation for each change, or one with a mask | Exact, but 64 MiB of integers become 16 million pieces. Not built. |
| A mask, and the pieces that lay under the write | Chosen. Where the file still has those pieces, the write's own bytes are the same and stand for them. |

So a file breaks up only where another writer came between, and the block under a patch is freed. Seconds in one run of a debug build on a shared
machine, for 64 MiB of counting integers: 1.6 to fill (0.7 with joined gaps), 0.8 to add one to each, and 0.3 to read back after a rename.

## `RWF_APPEND`
FUSE sends it as a plain write at the kernel's idea of the size. Taking every write at that offset for an append would misplace
the bytes of programs that fill one file from several machines. The mount reads the caller's flags from `/proc/PID/syscall`
instead. It does so for every write with an offset, since the kernel may drop a size that the mount has told it. A write of 4 KiB took
60 µs (43 to 164) against 36 (21 to 93) with `O_APPEND`, which then needed no such look: seven runs of a debug build at a load of 30.
Keeping the last caller's file open cut the look itself from 13 to 3 µs, timed once from Python.

For `io_submit` it [reads the requests from the caller's memory](bugs/posix/an_asynchronous_append_keeps_what_others_appended.md).
It cannot see `io_uring`, or a caller that it may not trace. The kernel adds only `O_SYNC` and `O_DSYNC` to a write's flags, so any design
without the look must guess. A write at the kernel's size, into a file that has grown since, is an append for one program and the first
rank's share of a file for another. Moving only past others' *appends* misplaces a deliberate overwrite, and still lets two such appenders
erase each other. Neither was built.

The kernel sets the offset from its size before it sends the request, and asks nothing first. So `io_uring` with `RWF_APPEND` and a plain
write at that offset reach the mount as the same request, and they need different results. Under Yama's default, that is so for every
write of a program that a standing mount without root did not start.

| Option for such a write | Verdict |
| --- | --- |
| Keep the kernel's size at a value at which nobody writes | `lseek` to the end, `sendfile` and mappings use that size. Not built. |
| A record that becomes an append if the file has grown | Two programs that write the same bytes to one file would double it, silently. Not built. |
| A record that is void if the file has grown | It loses the write instead of the other's, after `close` has succeeded. Not built. |
| Raise the kernel's size by a byte and fail with `EINTR`: an append comes back a byte further on | It tells the two apart, but every unseen write that lengthens a file would fail once, and `io_uring` hands that to the program. Not built. |
| Tell by the kernel's lock, which is shared with `FOPEN_PARALLEL_DIRECT_WRITES` unless the write appends | `fuse_dio_wr_exclusive_lock` also takes it alone for any write past the end. No difference. |
| Tell the kernel the size, and fail the write with `EINTR` if it would cover bytes | Chosen. The repeated call is right for both kinds of caller, and most runtimes repeat it unasked. |

A write into a hole goes through, since that is the first rank's share. The mount asks the site at most every 5 ms for each handle, and not at all in a quiet
container. Bytes that the site does not show yet can still be covered, since no write may wait for another site.

## Pages for `read`
With direct I/O each read was a request to the mount, and a random one in a large file also fetched a block from the site. A
FUSE round trip alone takes tens of times as long as a local read of cached bytes, so the kernel has to answer.

| Option | Verdict |
| --- | --- |
| A cache of blocks in the mount | Still a FUSE round trip for each read. Not built. |
| The kernel's pages, dropped before an answer shows something newer | Not enough alone: a new page of a file comes before its old ones are gone, and dropping waits for that very read. |
| The same, and `read` first asks for attributes unless it has a lease on them | Chosen. Taking the lease back never waits, so it comes before every answer that follows a new write, also one with pages. |

The lease lasts 10 ms, which also tells a reader of changes without any watch. Pages outlast a close if all are from the file's present state.
One `read` can now have pages from before and after an overwrite, so small files and those that have just changed stay direct.
That was the default at first. But every read must come from one cut, and the mount is not told where a `read` of cached pages begins
or ends. It then took `--cache-reads`, and the figures below are with that. Now [only a snapshot](bugs/posix/a_cached_read_can_mix_two_views.md) has it, and elsewhere repeated reads miss their target.

Files that are open for writing stay direct too. The kernel would split their writes at pages, and hold a page locked while the mount
tells it a size. So SQLite gains only with `mode=ro`, and within a transaction: otherwise each statement takes a lock from its panel.

Seconds for the second run of `bench/mount.py`'s jobs, once each, on a machine at a load of 60. Each file has a thousand bytes for each look-up.

| | With pages | 0.3.0 | Local |
| --- | ---: | ---: | ---: |
| `samtools faidx`, 10,000 look-ups | 0.12 | 19.5 | 0.09 |
| 100,000 | 2.06 | not run | 2.24 |
| SQLite, read-only in one transaction, 10,000 look-ups | 0.06 | 3.37 | 0.03 |
| 100,000 | 0.61 | not run | 0.55 |
| `import pandas` | 1.28 | 1.74 | 1.02 |

On an idle machine, `import pandas` took 1.52 s against 0.52 locally. SQLite with a lock for each statement took 3.3 ms a look-up there, against 0.6 in
0.3.0, whose locks held only within the mount, and 0.02 locally.

A first sequential read pays for the pages: 1.0 to 1.2 GB/s against 0.3.0's 1.1 to 1.3 on the busy machine, and 1.3 to 1.7 with `O_DIRECT`. One run on an idle
machine, with the polling that was then given up, took twice as long as 0.3.0; the cause is not known.

A test that evicts one page between reads then found a read going back, once in six runs: a check that came while pages were being dropped found none listed.

## A second search for pages that cannot tear
It found none that leaves today's readers working. A `read` checks the attributes once, and then takes pages from the cache without telling the mount. So after an overwrite, a call that
has copied old bytes and lost its processor is in the same state as a new call at that offset. Any page that the new one can use, it can use too. Nor can the mount wait for such
calls: threads and children share a descriptor unannounced.

| Idea | Why not |
| --- | --- |
| Attributes with no time-out after a change, so that each new `read` announces itself | It tells an old call's own requests apart, but that call can take a page that another has brought in. |
| Pages only for files that grow | `read` takes the last page before the size, as `sendfile` does, and could show zeros. |
| A new inode for the new bytes | An open descriptor must then keep old bytes beside newer files, or fail. |
| `ESTALE` after a change in place, only for files without write permission or with many random reads | Nothing tears, but `cp` of a read-only file makes a growing one, and a guess would fail correct programs now and then. |
| Passthrough to a local copy | It needs root, and all of an inode's descriptors share one copy. |

None was built. A mount of a snapshot remains the way to local speed.
