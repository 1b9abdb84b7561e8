# Where the time goes

**At full size the hand-off took 179 s, against a limit of about 61, and it was not fresh.** The machines were half busy on average. The tail belongs to the machines that their hosts starve, and to the lanes that wait for them.

This is one run of `5926abff`, as it was before a rebase over other parts' fixes, on 498 virtual machines of four cores at three sites, with default settings. It is the largest size that we have been given: 510 was refused before, and not asked for again.
5,976 writer processes offered 1,504,000 writes of 4 KiB a second for 170 s. They left 204.5 million files. Each site checked every name and size, and 1% of the bytes. Nothing was wrong, and no write failed.
The writers fell too far behind to send 1,658 of the 255.7 million.

The hosts had other work, and took 0.62 of a core from the mean machine. 89 machines lost over a core, and the worst 2.6. Traffic passed through tunnels on the machines' own cores.
`bench/machines.py` ran it, and `bench/phases.py` gave the phases and shares.

## Time taken, and the limit

| | Seconds | How it was counted |
| --- | --: | --- |
| **Taken**, until the last sampled write had been read at both other sites | **179.5** | The load is paced, so 170 is the least that this run could show |
| **Limit** of network and disks | **61** | 1.05 TB cross the network five times. In a ring at each site, the same machines sent, received and synced 85.2 GB/s in all, for 8 s |
| Limit of the processors | 60 | The bare path used 400 µs for a write, tunnels included, and the hosts left 1,680 cores |
| The processors at Plait's cost | 108 | It used 710 µs for a write, of which the node had 257 and the writers and readers 122 |
| The bare path, at the same pace | 251 | Measured, until its last copy was stored |

So the job took 2.9 times the limit. Both limits assume that work divides perfectly among machines whose rings ran at 28 to 418 MB/s. The bare path moves no work, and shows what happens then.

## Phases

Seconds from the first write. The first three phases overlap. Shares are of all cores, until the 90%.

| Phase | Half had finished | 90% | The last | Tail | Computing | Sending | Disk | Stolen | Waiting for the disk | Waiting for work |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Its writes were acknowledged | 170.05 | 170.12 | 171.17 | 1.05 | 21% | 22% | 10% | 16% | 3% | 32% |
| Both other sites had read them | 170.65 | 178.13 | 179.45 | 1.32 | 20% | 22% | 10% | 15% | 3% | 34% |
| Its reader had read the others' | 177.55 | 179.35 | 179.45 | 0.10 | 20% | 21% | 10% | 15% | 3% | 34% |
| It had checked its share of the names, from 188 s on | 218.6 | 225.2 | 229.6 | 4.4 | 19% | 10% | 4% | 15% | 1% | 53% |
| The bare path: acknowledged | 170.01 | 170.06 | 222.9 | 52.9 | 12% | 13% | 5% | 18% | 7% | 43% |
| The bare path: all copies stored | 173.2 | 200.6 | 250.8 | 50.2 | 11% | 11% | 4% | 16% | 7% | 50% |

Each machine read its threads' processor time every second. *Sending* is the tunnel, interrupts and the node's threads for bulk links and copies. *Disk* is the store's and the kernel's threads. *Computing* is the
rest, with the writers and the main thread's own socket calls. *Waiting for work* is idle time, until the next write is due or a peer answers. Time that is stolen from an idle core seems to count twice, so a row can pass 100%.
The disks were busy for 24% of the time.

## Single requests

| ms | p50 | p99 | p99 on the sound machines | p99 in calm seconds | p99 in the first minute | p99 in the last |
| --- | --: | --: | --: | --: | --: | --: |
| Acknowledgement | 20 | 311 | 132 | 123 | 188 | 623 |
| The bare path's | 8 | 7,209 | 3,752 | 1,180 | 721 | 24,117 |
| Visibility | 549 | 6,095 | | | 3,015 | 11,534 |

A sound machine, or a calm second, lost under a quarter of a core. 108 machines were sound for Plait, and 81 for the bare path, during which the hosts took 0.73 of a core. The slowest write showed after 28 s.
Afterwards two machines timed cold gets, at 17 and 18 ms (p99), and connecting with a first get, at 43 and 60 ms. No node passed 689 MiB.

| What a write waits for, ms | Mean | p99 | p99 on 102 machines |
| --- | --: | --: | --: |
| Its writer, to send it | 7 | 64 | 7 |
| Its node, in all | 23 | 200 | 49 |
| Of that, a batch's own sync | 3 | 21 | 11 |
| Of that, a batch's seal on two machines | 13 | 73 | 24 |
| From the write until another site has sealed it | 199 | 1,788 | 239 |
| From then until that site publishes it | 275 | 684 | 362 |
| From a reader's notice until it has the bytes | 60 | 266 | 81 |

## Why the last were last

- **Acknowledgements: slower machines.** In the last seconds, the last tenth lost 1.24 cores to their hosts, against 0.51 for all, and had less work than the rest. The very last lost none, but its disk was 69% busy.
- **Visibility: waiting for others.** The writes of 102 machines showed more than 3 s after the end, and 467 readers waited for them. The last tenth of those writers' machines were no more starved or busy than the rest.
  The time went before another site had sealed the lane. That took 16 s or more (p99) at one node that lost only 0.25 of a core.
- **The check: more work, on slower machines.** The last tenth had 0.95 cores busy and 0.69 stolen, against 0.50 and 0.39. Machines with an index replica did twice the work of the others.
- No fault was injected. One disk stood still for 12 s during the check, and one swamped cutter gave up its job for a second.

| Cores that a machine lost | Machines | Their median acknowledgement p99, ms | Their median disk, GB |
| --- | --: | --: | --: |
| Under 0.25 | 108 | 107 | 18.3 |
| To 0.5 | 164 | 171 | 16.8 |
| To 1 | 137 | 227 | 14.5 |
| More | 89 | 348 | 8.2 |

The run was not a steady decline. Its p99s followed what the hosts took: by second, their logarithms correlate with it at 0.64 and 0.72.

| Seconds | 0 to 10 | 20 to 30 | 50 to 60 | 80 to 90 | 110 to 120 | 140 to 150 | 160 to 170 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Cores stolen from the mean machine | 0.58 | 0.79 | 0.53 | 0.63 | 0.46 | 0.82 | 0.59 |
| A usual second's acknowledgement p99, ms | 131 | 246 | 106 | 319 | 123 | 1,147 | 565 |
| Its visibility p99, s | 2.3 | 4.4 | 0.8 | 2.9 | 1.0 | 15.2 | 11.5 |

But the second bad spell was about three times as bad as the first, or more, on hosts that took as much, and it outlasted its cause. That is probably Plait's own. No other release ran on these machines.

- [The balancer](balancer-caps.md) was at its cap of avoided nodes from the first 20 s to the end. Up to a third of the machines lost over a core, and it relieves a fifth.
- One site moved 2,600 copies, which is 16 for each node, against 7 to 9 on 102 machines. It moved late lanes 870 times in the last minute, and 310 times in the two before. Whether that was cause or effect is not known.
- Each site began to move four index replicas between the 50th and 60th second. At the one site whose status we kept, none was ready three minutes later.
- The fullest disks held 1.54, 1.54 and 1.48 times their sites' medians, which misses 1.3. One had 1.4 GB left. In the worst 20 s no copy moved for space, probably since every sound node had its seven.

## On 102 machines

The same build and load for each machine took 170.4 s, against a limit of 67 by the ring. Half, 90% and the last of the machines had been read everywhere at 170.29, 170.35 and 170.43 s. The shares were 17% computing, 20% sending, 10% disk,
12% stolen and 43% waiting. [The caps' entry](balancer-caps.md#on-separate-machines) has its p99s.

## What to speed up next

The machines were not busy on average, so the tail comes first.

1. **Late lanes.** They are most of the miss in visibility. Trace one through its moves, and find whether moving it again and again keeps it late. No cap limits those moves.
2. **Balance bytes, not copies.** The fullest machines sent up to twice the median's bytes, under one cap for all. A cap in bytes a second would spare the strong machines, and even the disks.
3. **Do not move an index replica under load** until it can be built from its twin's files. It reads all lanes, and does not catch up.
4. **The cost of a write,** since a starved machine's own writers cannot move. The node spent 257 µs here and 194 on 102 machines. Its index threads had 0.11 of a core against 0.05, and its spare threads 0.05 against 0.01.
5. **The tunnels** take a third of all busy time, and are the machines' own. Only fewer packets and bytes would lower that.
