# One node for a large server: an inbox instead of several nodes

## The problem

A node's state machine is behind one lock. By estimate that stopped a node near 25,000 writes a second, and the plan was to run a node for every four cores.

## Where a node stopped

`1db4466c` with timers around the lock, on an idle 32-core virtual machine with a RAM disk. Each row is one run of 6 s with 600 writers:

    plait dev up DIR --sites SITES --nodes N
    plait bench handoff --dev DIR --writers 600 --rate RATE --seconds 6 --verify 1 --json

| Sites × nodes | Offered, acknowledged a second | Acknowledgement p50, p99, ms | Idle cores | Lock held | Threads asleep on it |
| --- | --- | --- | --: | --: | --: |
| 3 × 3 | 100,000, 100,000 | 10, 31 | 8 | 48% | 2.8 |
| 3 × 3 | 140,000, 139,000 | 37, 166 | 6 | 47% | 3.1 |
| 3 × 2 | 100,000, 100,000 | 13, 47 | 11 | 49% | 2.9 |
| 1 × 3 | 100,000, 100,000 | 16, 56 | 21 | 52% | 3.3 |
| 1 × 3 | 200,000, 169,000 | 303, 2,474 | 22 | 54% | 3.1 |
| 1 × 3 | 300,000, 187,000 | 1,188, 4,227 | 23 | 53% | 3.2 |
| 1 × 2 | 200,000, 136,000 | 553, 4,178 | 25 | 54% | 3.3 |
| 1 × 2, ten threads, eight shards | 300,000, 110,000 | 2,015, 6,128 | 26 | 56% | 8.2 |

The last two columns are for the busiest second of the busiest node. **The lock was free half of the time, at every load.** A thread that finds it taken sleeps, and the lock then
stands idle while the next is woken. More threads made it worse. Under the lock a write took about 8 µs, since the state moved from core to core, and wake-ups were sent from there.
The main thread also encrypted and decrypted all second copies, and was 70% busy.

So the limit was the hand-over, and not the state machine's work.

## The options

| Option | Outcome |
| --- | --- |
| A node for every four cores | Not built. Each node needs a key and a place in the topology before its machine is known. Ten servers would make a site of 80 nodes, with the slower rounds of one, and one machine's death would take eight. |
| A lock for each lane or role | Not built. The roles share one `Context`, and the simulation would no longer run the real order of events. Threads would still sleep on a lane's lock. |
| **An inbox** | Built. Other threads leave their inputs there, and the main thread runs the state machine. |

Whoever takes the lock empties the inbox first, so a connection may use either way. Reads still take the lock, and so does everything at a node that is not busy.
A write that nobody waits for wakes no thread, since the main one looks before the next batch closes.

These came with it:

- Second copies move to two threads of their own above 70 MB a second, and bulk links get as many as their load needs.
- A batch's checksums are checked by the thread that has just decrypted it.
- Batches follow their message as raw bytes. That spares a copy at each end, and the growing of the reader's buffer.
- The index checks a path without copying it, and hashes a feed's names before it probes its two large tables.

## What it gained

The same runs, with switches that were never on main. **The host was busy:** the machine's processors waited 17 to 300 s for it in each group of two or three runs, against at most 7 s above.
So the tails say little, and each figure is one run.

| Sites × nodes, offered | | Acknowledged a second | p50, p99, ms | Nodes' CPU for a write, µs |
| --- | --- | --- | --- | --: |
| 1 × 3, 200,000 | before | 169,000 | 303, 2,474 | 35 |
| | all but the inbox | 160,000 | 305, 5,898 | 36 |
| | all | **200,000** | **11**, 153 | 56 |
| 1 × 3, 300,000 | before | 187,000 | 1,188, 4,227 | 30 |
| | all | 244,000 | 676, 3,293 | 30 |
| 3 × 2, 100,000 | before | 100,000 | 13, 47 | 163 |
| | all but the inbox | 99,000 | 10, 41 | 153 |
| | all | 100,000 | **6, 31** | 146 |
| 1 × 2, 200,000 | before | 136,000 | 553, 4,178 | 30 |
| | all | 149,000 | 1,270, 5,505 | 30 |
| 3 × 3, 100,000 | before | 100,000 | 10, 31 | 189 |
| | all, in the group that waited 300 s | 83,000 | 848, 2,163 | 136 |
| | all but the inbox, in that group | 79,000 | 518, 2,294 | 139 |
| 3 × 3, 27,000 | before | 27,000 | 4, 8 | 251 |
| | all, in a group that waited 190 s | 27,000 | 10, 39 | 329 |

**No run at 100,000 was within 25 ms.** The host hid what four other switches did: spreading the clients sooner, no naps, waking the main thread for every write, and leaving second copies on it.
On a crowded machine, 27,000 a second cost 139 · 137 µs before and 135 · 141 after, so no saving is shown at that rate. Letting the allocator keep freed memory for 10 s changed nothing either.

## What went wrong

In overload, two nodes took only 120,000 to 149,000 a second with no thread over 45% busy, and a batch took up to 350 ms to be sealed. By reading, every paused connection heard in one
pass that the lane had room, and then sent two bursts before it heard otherwise. That is more than a link queues. Now a large burst waits for its answer, and 16 connections go on in a pass. That change was not timed.

## What is left

- **Nine nodes on one machine run out of processors.** At 140,000 a second a write takes about 170 µs with its writer and the emulated WAN, so 200,000 would need 34 cores.
- **A large lane is slow to reach its rate between sites.** It gains one connection a second, and each carries about 27 MB a second over 150 ms. With no such pause and a first window of 8 MiB, visibility p99 was 0.4 and 1.3 s
  in two runs whose earlier twins had 1.2 and 4.4 s. In a third it was 5.7 s against 1.2 without, on a busier host. It was not tried on thin links, and was not kept.
- **An index replica applies entries on one thread**, at a little over 1 µs each. The default number of shards goes by the number of nodes, not by their size.
- **A node has one data directory.** Several disks need a striped volume.
- On four-core machines at 3,000 writes a second, 0.10.0's time was 36% in the main thread, 26% in disk threads, 19% in bulk links and 20% in the index. Copies in user space were a tenth of it all, and new pages of the page cache nearly another.
  Of the seven copies on each crossing, four are left: three in rustls, and the socket's read-ahead. A record layer of our own would spare those, by estimate 2%, which does not pay for the risk.
- A writer process spends most of its time in being woken, once for each write and once for each batch. No function of the library had 1% of it, so that was left alone.
