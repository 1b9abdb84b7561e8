# Dropping names from the kernel

## The problem
In 0.10.0 a mount dropped a name with `FUSE_NOTIFY_INVAL_ENTRY`, which takes the directory's lock. A request that held that lock could be waiting for the drop, itself or
through another mount. Both sides then waited until the name had run out.

- Two mounts that renamed one file took 0.90 to 1.02 s, in 8 of 8 first races. Each then gave the kernel nothing to keep for 20 s.
- The calling thread starts a time-out when it next runs. The mount allowed 0.5 s for that, so the order of reads rested on a clock.
- By reading, a thread that waits for the lock cannot be killed, and keeps the FUSE device open.

## What Linux offers
This is from `fs/fuse/dir.c`, `notify.c` and `readdir.c`.

| Means | Takes the lock | Beats an answer on its way | Drawback |
| --- | --- | --- | --- |
| `INVAL_INODE` | no | if the inode has been made; otherwise it gives `ENOENT` | Attributes only. `O_PATH` and `readlink` need none. |
| `PRUNE` (6.18) | no | the `FORGET` that follows proves it | It spares whatever is in use, and misses. |
| A time-out | no | no | Its start is not known. |
| Expiring the name | yes | no | |
| Unhashing the name | yes | yes | `getcwd` fails inside it. |
| `INC_EPOCH` (6.16) | no | yes, but for `READDIRPLUS`, which reads the epoch afterwards | Every name is unhashed at its next use, and mounts on them are detached. |

## The rule
A drop ends only on proof. The first of these will do:

1. The kernel has forgotten the inode, after a `PRUNE`. This ends nearly all drops.
2. Every thread that was given the name has since sent another request or has ended, and the kernel's coarse clock has moved on by the time-out since then.
   Names last 50 ms now, and attributes still 0.5 s. This ends a race for one name, which keeps it in use.
3. The name has been unhashed. A thread without the FUSE device calls `link("/", name)`, whose look-up is answered with `ENOENT`. So a killed mount can end.
   Where no path leads to the name, as behind `/dev/fd/N`, the notice is still sent.
4. If only the third can help and a waiting request blocks it for 20 ms, a new epoch begins. Without epochs that request fails with `ESTALE`, which the kernel mostly repeats.

The kernel keeps no misses, since only the last two would work for them. So a new name, which is what a hand-off makes, needs no drop at all. A miss costs a request that is answered from memory.
A change that works no longer waits for the watch, since it shows no more than its look-ups did. `rmdir` does, before it takes effect.

The margin of 0.5 s is left only between an answer and the end of its lease. That is close-to-open beside a mount that is stopped, where the mount can do nothing.

## What lost
| Option | Why |
| --- | --- |
| An epoch for each blocked drop | A program's `getcwd` can fail just after one. Not built. |
| `ESTALE` as the only last resort | Built first. The caller's second try took the lock again before the unhashing thread woke, so `open` failed, in 2 of 3 runs of one test. |
| Answering the own call with an error that nothing else gives, as its proof | Built first, since the source that was read unhashes on nearly any error. Linux 7.3 passes it on and keeps the name, which then outlasted a newer listing by up to 16 ms. `test_the_name_of_an_open_file_is_not_behind_a_marker` shows that. |
| `default_permissions`, so that each walk asks for the directory's attributes and can be held there | The kernel also asks with the lock held, and the request looks the same. Not built. |
| Sending the notice through a cloned device | The clone keeps the connection alive, so a request that was not read yet would still hang. Not built. |
| The caller's state from `/proc` | Simplest, but it is not always readable. Not built. |

A mount's own removal counts as done when it is answered, though the kernel unhashes the name only when that caller runs. Until the call returns, another thread can still find the name.

## The wait after a start
A voter cannot know which leases its last process granted, so it answers no recall for a term. No lease is now granted while the site shows no data, so a site's first start does not wait.

After a restart of most of a site the wait stays. A stopped mount's kernel answers for as long as its lease lasts, and nobody can reach it. A note on disk that no lease is out would end the wait for
sites without mounts, but a snapshot of the file system can bring such a note back. It was not built.

## Tests
They are in `tests/test_mount_leases.py`. `test_mounts_that_race_for_names_that_both_keep_do_not_stall` fails on 0.10.0.
The other two faults were tried and did not reproduce on Linux 7.3. A caller at `SCHED_IDLE` beside a busy process brought back no name, and a mount that was killed while
its thread waited in `fuse_reverse_inval_entry` ended at once. Both tests are kept, since they reach the third and fourth step.
