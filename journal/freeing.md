# Freeing: holders ask, replicas scan, disks rewrite

## The problem
A block may be named by records in any shard, because of renames, copies and staged writes. Operations are stored
twice when they are resent. Replicas and disks are rebuilt from nothing. And the data cannot be replaced, so whatever
decides that a block is dead must be easy to trust.

## Who decides
These were compared on paper; only the last was built.

| Design | Why not |
| --- | --- |
| Shards send holders a notice for each record that dies | A holder that was down, or is refilled, has missed notices that the index has since dropped. Shared blocks need counts, and a count is wrong after one repeated message. |
| A reverse index from block to record | A second row for every write, on the path that sets the fresh rate. |
| Look up each record as the floor passes it | A look-up takes 10 to 30 µs (docs/internals/index.md), for every write, whether or not anything died. |
| **A holder asks all shards what is still named** | Chosen. A replica answers from a pass over its records, which a [census](census.md) keeps up to date. |

Its safety is one sentence: a byte goes only if one replica of every shard, having the whole horizon, has answered one
question without naming it. Abandoned uploads, deleted snapshots, resent copies and rebuilt replicas need no code.
Listing all live blocks in every sweep would cost messages in proportion to what is stored, so shards send one count
for each 64 MiB, and lists only where it has changed.

## How bytes come back
Punching holes frees only whole pages. A 4 KiB block that is not aligned has none of its own, and each batch's index
pins another, so files deleted at random would give back almost nothing. The disk rewrites instead. Sparse deletes then
stay until they are a thirty-second of their file.

The lanes keep dead records. Dropping them would save the 27 bytes that a deleted file leaves there, but a rebuilt
replica would no longer be the same as one that was fed at the time, and a freed range would need a place in the
census, in flush and in status. As it is, none of those changed.

## What failed
- **Data stayed unfreed in 3 of 55 end-to-end runs.** A replica serves several holders by the lowest of their floors.
  A holder took such an answer for one by its own floor, and once the floor stood still it never asked again. Answers
  now say whether they are exact.
- **The first soak on 64 MiB disks ended with a write that no two nodes could store.** Partners took other sites' data
  however full they were, so nothing kept room for deletes or for a rewrite. The last quarter of the reserve now refuses
  that data, and a spare file holds room for one rewrite. The same soak then ran to its end, with its disks full throughout.
- **Under steady deletes each sweep rewrote the same files.** With one delete for each put, the servers used 1.43 to 1.61
  times the CPU, and a profile put a quarter of it in the disks' upkeep. A new file now waits for more to die: 1.24.
- **A wholly overwritten write can come back.** A rename that saw only the later write carries it off, and leaves the
  earlier one. So overwrites count only where no rename above the floor is among the file's records.
- **Random seeds do not notice a replica that answers short of the horizon.** It must lag by more than the window while
  it still counts as ready. A scripted case starves one of its feeds, and then live bytes are freed.
- **Memory rose through the soak, from 186 to 322 MiB,** without a leak. Names kept for watches filled their 96 MiB although
  the floor had passed them, and now go with it. A counting allocator then showed a heap of 20 to 55 MiB under 120 to 250 resident.
  Huge pages are about 55 MiB of that. They stay on: without them the level is lower but no flatter, for 4% more CPU. Letting the
  allocator split them (`MIMALLOC_ALLOW_THP=1`) gained nothing.
- **Freeing stalled every request for up to 0.7 s.** The holder decoded, sorted and inverted lists of millions of blocks under the
  node's lock. Lists now stay encoded from the replica's thread to the disk's. With that, and with packs synced in steps, the
  slowest get during a compaction went from 256 and 606 ms to 43, 11 and 12.
- **Each question carried every snapshot's cut,** 5 MB with 513 of them, and every record was held against each. A question now
  names only the floor and the horizon, and snapshots are consulted only where the floor does not show all of a record.
- **A window of 1 MiB for repairs inside a site** did not shorten the slowest requests, in the one run that finished on an
  overloaded machine, and was left out. A repair probably has to leave the node's thread idle, not only queue less.

## Power loss
The store's tests replace `fsync` and `fdatasync`, and reopen every state that a power loss could leave: each file with its synced
bytes, under any name that it has had since its directory was synced. The test fails if either of a pack's two syncs is removed.

## The pace of sweeps

The work follows what is written and what dies. A replica keeps a census of the blocks that its records name. Each sweep
adds the new records, and looks up only the paths in which one record may have superseded another.

A replica reads all of its records only in these cases:

- after it starts, after a snapshot is made or deleted, and after a range is declared lost;
- when more than a sixteenth of its paths would need a look-up, or it has enough dead records to prune;
- when its disk is too full for the census.

That takes about a second for each million records, so with tens of millions it delays freeing by
minutes. More shards shorten it.

After a sweep the replica rests 24 times as long, but no more than 40 s, and always four times as long. It rests only that
least time for a holder with under a third of its disk free. Nothing runs while the floor stands still.
