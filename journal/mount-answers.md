# Answers that a program can rely on

## Signals
A call that had waited a second ended with `EINTR` at any signal, and its write stayed queued. Python repeats such a call, so a
timer and a pause of 3.5 s turned one appended line into four. Taking the write back is impossible once it is sent. Ending only
calls that have changed nothing would still fail reads in programs that expect no `EINTR` from a disk. So only a caller that is
dying gets it, as with a hard NFS mount. The price is that a program which catches Ctrl-C waits for the site or the time-out.

## Sizes
`stat` counted queued writes, so under a full quota it showed 6,000 and then 1,000. Showing the acknowledged size would hide a
program's own writes from it. `stat` now waits for the writes that it counts. An `fstat` right after a create, which most
runtimes make, has none to wait for.

## `ESTALE`
A file can lose its name between its look-up and its `open`, and Linux tries the path only once more. Keeping the bytes of every
file that is renamed over would cost each such rename a round trip, and not help against other mounts. Opening the successor
under the old inode would give `fstat` and `read` different files. Instead, a thread that was told `ESTALE` has its next look-up
keep the file as if it were open, so the first try costs nothing and the second succeeds. `rename` and `rmdir` work by name, and
now say `ENOENT`.

## Hard links
`git clone` checks that a link has its source's inode number. Refusing links would make git copy, but breaks programs that publish by
`link`. Links at the site would put a second look-up in every read, across shards. The mount makes a copy that shares the stored
bytes, keeps both names on one inode, and sends each change to all of them. When another writer changes one name, the
files differ at the site, so the mount lets them part. pjdfstest passes ten more tests.

## The end of `plait run`
`tee >(sort | gzip > out.gz)` outlives its shell, and the run gave exit code 0 with none of 3,000,000 lines. Waiting for open files alone
misses a process that opens its output late. A pipe that all descendants inherit is closed by Python's `subprocess`. So
`plait run` adopts orphans and waits for them. One with a session of its own, such as `ssh-agent`, counts only by its open files.
The wait ends at the time-out, with a failure.

## The differential test
Its first eight seeds found one difference from a local disk: writing to a file that had no name left its mtime alone.
Seeds 1 to 60, of 1,500 calls each, are clean. It does not compare the mtime after a write through a mapping, which tmpfs may leave alone.
