# The cutter moves work off strained machines

## The problem

Every node wrote six lanes: its own, its neighbour's second copy, and both copies' share of the other sites. One-core
machines differ twofold in speed, and a third of them also hold index replicas. On 24 such machines the slowest were
95% busy at 500 writes a second each, and they set the p99 of the whole site.

## Options

- **A `Busy` standing**, like `Slow`. All five foreign lanes would fall on the next node of the ring and double its load.
- **Weighted rendezvous hashing.** With five lanes a node, chance alone spreads the load by about 45%.
- **Each node advertises slots, and everyone fills them in order.** One change shifts every later lane.
- **The cutter moves one duty at a time** and lists it in the directory. A move changes two listings, a new cutter
  inherits them, and a wrong move costs only time. This is the one that was built; the others were rejected on paper.

Second copies go first, since they move without a pause in the lane.

## What it did

There is no run with and without it on the same machines. On 30 machines at 1,000 writes a second each, the busiest
machine wrote 12 MB/s and the idlest 28 MB/s, where the ring gives all the same. Acknowledgement p99 was 98 ms and its
median 11 ms; an earlier build on 24 other machines had 174 ms and 26 ms. The target of 25 ms is still missed.

## Replicas and writers

With its copies gone, a weak machine still had its replica and its own writers. Both cost more to move, so both wait 10 s.

- **A replica** is pinned to a new home in the directory, and built as a stand-in would be. Comparing its machine with idle ones
  would move it for ever when replicas are simply heavy, so it is compared with the other holders.
- **Writers** could have judged for themselves, but a session sees only one node and cannot tell a slow node from a slow site.
  The cutter can. They are not called back, because an emptied node always looks healthy.

The rig stopped one node of six for 60 ms in every 100. Acknowledgement p99 was 70 ms, and each wrong signal showed in one run.

| Signal | Result | Why |
| --- | --- | --- |
| the wait of the node's own writes | 70 ms | a stall seldom began while a write was under way |
| also the lateness of its timer; strain is the greater of load and slowness | 61 ms | other work kept every core at 99%, which hid the slowness, so its second copies stayed |
| strain is their sum | 16 ms | copies, replica and writers had all left after 20 s |

A node that was paused for 1.9 s of every 2 got its lanes back at each waking, and cost the others 4.3 to 5.5 times their visibility
p99. Counting it as slow for 3 s after a pause left 1.9 to 2.8 times (three runs each), probably the cost of the first pause.

## What else was tried on one core

- **`parking_lot` for the node's lock.** Its waiters yield, and a trace showed a yield for every third sync, of 4 ms each.
  The standard mutex sleeps instead, and the yields are gone.
- **Napping 0.5 or 1 ms before each wait**, to gather events. Server CPU was 24.3 and 21.9 s against 23.0 s, with six
  nodes pinned to a core each on a busy machine. That is noise, so it was dropped.
- **Shipping 2.5 times and rounds 2.2 times less often**, on 30 machines, one run each. It was not kept: it helps a
  light load and hurts a heavy one.

| For each machine | Acknowledgement p99, default | Slower | Visibility p99, default | Slower |
| --- | --- | --- | --- | --- |
| 200/s | 35 ms | 23 ms | 0.27 s | 0.33 s |
| 500/s | 57 ms | 48 ms | 0.42 s | 0.44 s |
| 1,500/s | 234 ms | 307 ms | 1.4 s | 2.4 s |

The guess was that background syncs and messages were most of the fixed cost. Syncs fell only from 445 to 365 a second,
so most are the writers' own: a batch every 6 ms, on two machines. One sync for all of a node's lanes is the next thing
to try.

## The rules and their thresholds

A site's slowest machine would set its percentiles, so the cutter moves work off it. There is nothing to configure.
[Later rules](starved-machines.md) cover a machine that is slow without stalling. [Caps](balancer-caps.md) now limit all of them.

### Strain

Every 2 s the cutter gives each node a strain, from what the nodes report.

| Part | From 0 to 100 |
| --- | --- |
| Load | How busy the processors are that the node may use, whoever uses them; or, if that is more, 1.5 times the percentage by which its free space falls short of the site's median |
| Slowness | The share of its *delay* that is beyond the site's median plus 5 ms |

The delay is how long the node's writes wait for the disk, or its timers for the processor, over the last seconds and
with more weight on the longer waits. Strain is the sum of the two parts, so a slow machine stands out even where
workflows keep every machine busy.

A node is *swamped* if its slowness is 60 or more, and it has also been in a wait of over 10 ms for half of the last 0.75 s.
The cutter looks for that ten times a second.

### What moves

| Work | Leaves when | Cost |
| --- | --- | --- |
| Copies of other nodes' lanes, one every 2 s, or all at once from a swamped node | strain is 60 or more, and 20 above another node's; for the keeper's copy, 90 or a slow or filling node | none for a second copy; a new keeper pauses the lane for some round trips |
| An index replica | strain has been 60 or more, and 20 above that of another node with a replica, for 10 s | the new replica reads the index records of all lanes; the old one serves until it is ready |
| Writers, a quarter every 2 s, or all at once from a swamped node | slowness has been 60 or more for 10 s, which is a delay of 2.5 times the usual; or the node is still swamped after 0.8 s | each session reconnects, and its writes then cross the network once more |

- Each move of a copy adds a range to the directory for good. So a cutter makes three for each node, and then one for each
  node in ten minutes. A node that is slow or short of space can still shed one every 2 s, and a swamped one sheds all.
- A replica waits one more second for each 50 MB of lanes that the site has for each node, and four times as long each
  time that its shard has moved again. At most one shard in eight, or else one, moves at a time. The cutter logs `moving an index replica`.
- Writers stay with a node that is only busy, and when most of the site is as slow. Heavy writers
  stay too, since they would slow any node. Reads avoid a node that is losing its writers.
- A node that has stood still for 0.4 s or more (longer at a large site) takes no copies until it has run for 3 s, and is asked last for reads.

`PLAIT_LOG=plait_core::cutter::balance=debug` makes the cutter log every node's strain.

### Measured

In the simulation one node of eight turns slow, and six writers are at that node. Each cell has three seeds of
`cargo test -p plait-sim only_briefly`.

| Fault | The last slow write at the site begins after, s |
| --- | --- |
| syncs take 80 ms | 1.7 · 1.9 · 1.8 |
| the process stands still for 70 ms of every 100 | 1.7 · 1.7 · 1.7 |

### Limits

- Copies and replicas do not move back until their new node is strained in turn. Nor does a session that only reads.
- A restart of the whole site forgets the moves. Replicas that had moved are then built again where they began.
- The cutter's own job moves only from a swamped node, at a site of over 24.

### Writers come home

At first they were not called back, because an emptied node always looks healthy. But with a dozen writers on each machine, every
restart or stall then left their writes crossing the network for good, at neighbours that had loads of their own.

The node that took a writer in sends it back once the writer's own node has been sound for 5 s. It does so only if it has seen that
node in trouble, or a client that cannot reach its own machine's node would be sent there for ever. The cutter answers the old
objection: each time that a node loses its writers again within two minutes, it stays shunned 30 s longer.
