# Full disks are not broken disks

## The problem
Three runs on real processes showed it. One `ENOSPC` from `fdatasync` on both nodes of a site marked both directories as
broken, and the message advised emptying them: the only two copies. Under a limit that `statvfs` does not show, nodes wrote
to the last byte, so no delete could be stored. And 464 idle sessions took the descriptors that the store needed for its next
file, which it reported as "no space".

## A failed sync
Linux may drop the dirty pages and report the error once. That rules out syncing again, but not writing again. The store holds
only ranges whose own write and sync both succeeded, and the sealer keeps a batch in memory until then, so the whole write is
repeated. A new file or directory whose name failed to sync is removed, so that the next attempt has an entry to sync. A start
reads past the page cache. `EIO` still takes the disk out of service, and deleting the marker brings back what verifies.

## Limits that do not show
Only the last was built.

| Design | Why not |
| --- | --- |
| Ask with `quotactl` | NFS, Lustre and ZFS each need something else. |
| Learn the limit from the first error | By then there is no room for a delete or a rewrite. |
| A fixed reserve file | One that can rewrite a 64 MiB segment takes half of a 128 MiB quota, and 600 MiB in a dev cluster. |
| **A ballast of an eighth of the data, up to 256 MiB** | Chosen. Segments grow with the data too, from 4 MiB, so that one always fits in it. |

Whether there is room again is found by taking the ballast again, so a raised quota and the user's other files need no code. The
costs: up to an eighth more disk on a node with under 2 GiB of data, and a try takes the quota's last bytes for a moment every 2 s.
A file system that compresses or ignores allocations, such as ZFS, gives the ballast no room to hold.

## Descriptors
Retrying in the store was not enough on paper: the listener takes each descriptor that comes free. So clients get a fixed share,
and the store also waits instead of reporting a shortage, since the protocol answers "no room" by refusing writes.

## Two full sites
Two sites that filled up during a partition stayed full for the 90 s that a test waited, with all but one file deleted at each.
A delete follows its site's backlog, and the floor waits for every site.

| Design | Why not |
| --- | --- |
| Deletes in a lane of their own | They would still depend on the backlog, and be held back. |
| Each site keeps room for the others' backlogs | Writes would stop early in a partition, and for good after a site's loss. |
| A floor for each site | A second kind of floor, and a full site could show nothing until it had jumped to it. |
| **Take the records without their data** | Chosen. Thinned batches, their refill and their standing in a flush already existed. |

Such records were then counted as copies in many places, which lost flushed files: see [hollow copies](hollow-copies.md).

## The margin for taking the ballast again
It was a quarter of the ballast at first. A node with 96 MiB then reported room in the middle of freeing, with 2 MB to spare, and the next
put of 5 MiB failed. It now waits until the ballast fits twice.
