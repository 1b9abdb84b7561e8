# What the mount may cache

This is now the design of `--no-read-leases`. The default has [read leases](read-leases.md).

## The problem
A reader that has seen a marker must see the data before it. Any cached miss, size or page can break that, and
the kernel's caches cannot be dropped in one step with the reply that shows the marker. But a FUSE round trip
cost up to 0.1 ms on the shared test machine, and a round trip to the site several times that.

## Options
| Option | Verdict |
| --- | --- |
| Kernel time-outs, as most FUSE file systems use | Shows old sizes and misses after a new marker. Not tried. |
| Short kernel leases, waited out before a newer state is shown | A lease starts when the caller next runs, which has no bound on a loaded machine. Not tried. |
| Hold one cut, and invalidate by a watch of the container | Every mount would process every write of 1.5 million a second, and its writes would depend on all of them. Not tried. |
| No kernel caching; a cache in the process that follows what the session has seen | Chosen. It was wrong to think that direct I/O keeps all pages out of the kernel: see [mount-pages.md](mount-pages.md). |

The session already knows when a reply names a write that it had not seen, since that is a new dependency. Only
then can older answers contradict it, so that is when they become void. The watch is left with one bit, "nobody
else has written", which affects only freshness, and it backs off in a busy container. The kernel does keep the
names of directories: every use of one reaches the mount, which answers `ESTALE` if it has changed, and the
kernel then resolves the path again.

A stat that hit then cost two FUSE round trips, a look-up and a request for the attributes that it had just given,
and those were nearly all of its time. For 10,000 stats, half of them misses, on 8 cores of a machine at a load of 40:

| Option | Seconds, three runs |
| --- | --- |
| Two round trips, four threads | 2.25, 2.32, 2.38 |
| One thread | 2.05, 1.87, 1.84 |
| One thread that polls the device, and so burns a core | 1.35, 1.35, 1.16 |
| A look-up's attributes last a tick, four threads | 0.88, 1.19, 1.15 |

The last is chosen, and the lease is revoked instead of waited out. Only an answer can show a newer state, so the
mount revokes before each, which is a system call and no round trip. A revocation misses an inode that the kernel
has yet to make, so `open` repeats it. `O_PATH` sends no `open`, which leaves the one case in docs/mount.md.

Writes merge only with the one just before them, in one queue for the mount. A buffer for each file would merge
more when writers interleave, but lets a marker pass data. The session has no deadline for writes, so a program
is told `EIO` while its data stays queued.

## What failed
- A full site could end the mount's session, when one node may have stored a write that the next refused. The mount
  could then neither read nor delete. Its session now fails the queued writes and goes on in a new log.
- fsx slowed to 120 operations a second after 100,000, with most of the time in the kernel's walk of its mappings:
  version 0.3.2 never unmaps a mapped read. The configuration now makes those rare.
- fsx ran at 7 ms an operation after 70,000 operations, with one node's core busy in the index: every read replayed the file's whole
  history. The index now walks back from the newest records until the range is covered.
- One connection read 410 to 680 MB/s, like `plait cat`. Smaller requests and more threads changed nothing.
  Spreading the read-ahead over four sessions at the same pinned view gave 510 to 860 MB/s against 410 to 520, in
  alternating runs at a load of 60 on 32 cores.
- A stat could not tell a file from the one renamed over it, so an open file would have changed in mid-read.
  Stats now carry the put that made the file and a hash of its writes.
- Answers to overlapping questions come from views in any order. Comparing their order keys missed absent files, appends and
  inodes made in between: a test that answers four programs in random order still read backward by seed 471. Questions about
  one path now take turns, and 600,000 such runs are clean. Asking again when overtaken was not built, since it can starve a reader.
- Directory times that follow their entries were left out. Storing them makes each directory a record that all its
  writers change, and keeping them in one mount makes an mtime differ between sites.
