# Short hints for deep directories

## The problem
Each directory above a new path gets a hint, under its full name, in the batch, in the feed and in two rows of the index. For a path
of 4,000 bytes and 2,000 levels, that is 4 MB each time.

## Options
| Design | Outcome |
| --- | --- |
| Refuse deep paths | 0.3.0 took them. |
| No hints below some depth, and a stat that always asks all shards | On paper. Deep directories would lose the mtime that the first write below a child gives. |
| **Short stand-ins** | Chosen. |

A directory is deep if its parent's path has 256 bytes. A batch names only the nearest deep one above a write, and whoever reads it
adds the others. In entries and rows, a 128-bit digest replaces the parent's path. An entry also carries the hash of the real path, since
the hint must reach the shard that knows whether the directory was made explicitly. Reads look under both names, so older indexes
need no rebuilding. Hashing the parents is still quadratic, at up to 4 KiB a level.

## Numbers
Disk used by 30 files, each below its own chain, in KiB a level, on three nodes. One run each.

| Depth | 0.3.0 | Now |
| --- | --- | --- |
| 200 | 12 | 5.2 |
| 2,000 | 1,233 | 3.1 |
