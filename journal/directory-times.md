# A directory's mtime is derived when it is read

## The problem
A directory's mtime never changed. In a mount, `make` did not rebuild from a folder with a new file, git's untracked cache hid
one, and a purge of idle directories took a busy one. A directory's children are hashed over all shards.

## The options
Only the last was built.

| Design | Why not |
| --- | --- |
| Each create also writes the directory | Twice the records, and all writers of a folder on one path of one shard. |
| An index row for each directory, log and batch | Most batches have one record of a log, so that too doubles the rows. |
| One number for each directory in each replica | It would run ahead of the view. git would store the new time with the old listing, and never look again. |
| Read the children each time | 0.15 s for a million files. |
| Keep the last answer, and add a watch's difference | The names written lately are forgotten at the floor, so an idle folder would be read again. |
| **Read a small directory; read a large one once, and keep its latest changes as they arrive** | Chosen. |

The time is the latest among the children's records that can make or remove a name, so it needs no fold, is the same for any
reader at one view, and survives pruning, which only removes what a later such record supersedes. The price is that an append or
write by path counts even when the file exists: it reads nothing, so its record cannot say. Writes through open files do not count.

A child that is a directory only implicitly has no record. Its hint now carries the key of the write that gave it, and the first
in the view counts. A rename or a recursive delete leaves a record at its path. Its disappearance file by file does not count, nor does its return.

Look-ups and listings leave the time out, since it takes all shards. A mount asks at `getattr`, and adds its own changes unasked.

## What was measured
One replica, a folder of a million files, on a shared machine, three runs each.

| | Before | After |
| --- | --- | --- |
| Inserts per CPU-second, thousands | 764 · 857 · 975 | 944 · 1,037 · 1,061 |
| The first mtime, CPU | | 154 · 107 · 165 ms |
| The mtime after 20 more files, p50 | | 5.0 · 3.3 · 5.3 µs |

The inserts differ by the machine's noise. They were made before the folder's time was first asked for.

## Changes that arrive late
A create from another site with a time below the folder's latest did not move the mtime. No record has its time of arrival.

| Design | Outcome |
| --- | --- |
| Replicas note the arrival | On paper. Twins would differ, and a rebuilt one would date everything anew. |
| Add the number of records, as nanoseconds | On paper. Pruning changes it. |
| **Add a 16-bit sum of weights of the names that exist** | Chosen. It is the same at every site, and a mount can predict it for its own changes. |
| **A mount that finds another sum than it predicted dates the change now** | Chosen too, since `make` needs a time above its target's. |

Weights are from 1 to 255. So a late create moves the mtime forward, except for the one in 512 that wraps the sum; a late delete moves it
back by under 256 ns; and one late rename in 255 leaves it. A large directory is read once, and each answer then looks up only the names that
differ from the last answer's view. The comparison with the reference fold found that a rewrite, too, can make a name.

## What it leaves
A mount that starts after the arrival, or whose cache was cleared, shows only the nanoseconds. There `make` misses the change, as it misses
a file's late write, and so does a git that compares whole seconds. An implicit directory that goes file by file still does not count.
