# Calls that a mount makes on its own files

## The problem
Two promises needed something of the kernel that no FUSE notice asks for. An append from many buffers is split into requests, and none says that it is
the last. And a mapping's changed pages reach the mount only when the kernel writes them back, so a marker passed them.

Both are now done by a system call on the mount's own path. Its look-ups are answered from memory, with attributes that the kernel is made to drop, since
other requests wait for it. Its threads copy their table of descriptors before the device is opened, so `SIGKILL` still closes the device.

## The end of an append
The kernel holds the file's lock for a whole call (`fuse_direct_write_iter`), and splits it only after 256 pieces of pages. So a part of under 256 bytes is a last one.

| Option | Verdict |
| --- | --- |
| Wait a few milliseconds for the next part | A caller that loses its processor is torn. It was the state before, by accident. |
| A notice that takes the file's lock | `FUSE_NOTIFY_DELETE` takes it, but only after it has dropped the name. Not built. |
| A short write, or an error, for a part that may go on | The mount cannot tell which may, so every append of 256 bytes would get it. Not built. |
| Keep the last operation of the backlog open | A rename that waits for the backlog stops the next part, which holds the lock that would close it. Not built. |
| Gather the parts before the backlog, until a request arrives with the lock held | Chosen. After 2 ms, or when another request waits, the mount causes one with `removexattr`. |

A request from the same thread proves as much, and so does any for which the kernel takes that lock. Those must say so, or they would wait for themselves.
The first build missed one: `fallocate` asks for `security.capability` with the lock held, and stalled for the 3 s after which the mount gives up.

A mount holds one append at a time, since two callers that each waited for the other's lock would never end. The parts go as they are in these cases:

- The file has `O_SYNC`, so each part must be saved before it is answered.
- In mid-call, the kernel reads that file's pages, writes any back or resizes a mapped file, since the call may be waiting for that. The last was missed at first, and a load of mixed calls stalled for 3 s.
- The mount is behind `/dev/fd/N`, and has no path. That is why it still reads the rest of a split append from a caller that it can trace.

## Mappings
| Option | Verdict |
| --- | --- |
| Drop the file's pages before each change | It needs no path, so it is the fallback. The kernel writes them back one at a time, and a job that logs would fetch its whole array again after each line. |
| `fsync` or `close` of a descriptor of its own | They take the file's lock, which a write to that file holds. Not built. |
| Keep such a descriptor open | A check would be one call with no request, but `fusermount3 -u` would find the mount busy after the job. Not built. |
| Write back just before an operation is sent, and put the pages ahead of it | Small writes would share the cost, but a flag in a mapping could pass the data before it. Not built. |
| `open`, `sync_file_range` and `close` before each change | Chosen. The pages stay. |

Before Linux 6.16 a write-back counts as ended once it is queued. The mount therefore also waits for the release, which is queued behind them. That is from reading; only 7.3 was run.
Nothing orders the pages of two mappings, and setting the size of a mapped file waits for none.

## Cost
Microseconds for each call, in three alternating runs of debug builds at a load of 45 to 60.

| | 0.8.0 | Now |
| --- | --- | --- |
| An untraced append of 4 KiB | 51, 46, 96 | 67, 105, 93 |
| Of 128 KiB | 236, 141, 136 | 389, 242, 258 |
| Of 4 KiB, from four processes to four files | 43, 30, 30 | 76, 109, 89 |
| A traced append of 4 KiB, whose path has not changed; this shows the noise | 49, 34, 98 | 102, 78, 64 |
| The same while a file that is open for reading and writing is mapped | 27, 56, 96 | 234, 371, 473 |
