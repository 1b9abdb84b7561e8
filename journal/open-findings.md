# Open findings

What is known to be wrong or short of its rule.

## Recovery

- **An old disk can make a flushed file unreadable at its site**, until the bytes that the status lists are [declared lost](bugs/old_disk_destroys_no_flushed_file.md).
- **A rename of a partly lost file over another counts for nothing**, so [no path shows the rest of it](hollow-copies.md#still-open).
- **A put over 256 KiB that changes nodes at a waiting site fails**, and a rename that was under way ends its session. A waiting
  node cannot know the bar, so taking them could acknowledge bytes that are freed.
- **A late record that was never acknowledged keeps its room** until an operator declares its freed bytes lost. A pause of its node
  is enough to make one. Meanwhile the site is not "caught up", and once that node has restarted `plait flush` and `plait token` time out.
  Closing this needs a stored mark in the lane.
- **A gap among a lane's last batches raises no alarm** if no cut has them, and an added node's first disk can go unnoticed. See [witnesses](witnesses.md).
- **Bytes that a lost or withheld record names are never freed.**
- **While a site is silent, flushes fail** if no holder in reach has bytes that the cut shows, until the site returns, or is retired and they are declared lost.
- **A revoked user's flushed write stays listed but unshown** if two sites lose disks and none remembers letting it in.
- A limited reader can wait for good behind a revoked user's log in another container, if its node's cut lacked its dependencies.

## Mounts and locks

- `RWF_APPEND` through `io_uring`, or from a program that the mount may not trace, **can overwrite bytes that the site does not show yet**.
  [FUSE does not pass the flag](mount-pages.md#rwf_append).
- A holder's unacknowledged write can show behind the next holder, if most of its panel restarts while its only copy is on an absent disk.
- In a program that the mount may not trace, an append from many buffers can be torn, and `mkdir -p` can fail while another session
  deletes the last file of an implicit parent.
- A mount that starts after a late change to a directory shows only nanoseconds of it in the mtime, which `make` misses.

## The simulation

Each row is the same first 100,000 seeds, after the fixes for the row before. The first four had 12,000 to 20,000 others too.

| Commit | Failures | |
| --- | ---: | --- |
| `39c60ec` | 34 | |
| `9536ccd` | 49 | with new checks of space and leases |
| `69e0e43` | 22 | |
| `ed13168` | 15 | |
| `c91b45e` | 4 | |
| `a5d98f9` | 2 | |
| `7b0e71c`, `4cdba0c`, `6364b73` | 0 | |

The last fixes left most traces as they were, so that zero says little about other seeds. Of 50,000 that had no part in them, two failed at
`7b0e71c`. One was the oracle's error. In the other a name was created twice: a lock's new voters were not told what its holders had written.
Both are mended, and **new seeds should be expected to fail about as often**.

Many failures were the oracle's, and docs/testing.md lists what it now lets pass. Faults are so dense that 74% of calls may time out. No rule of the history checker holds close-to-open.
