# Pace syncs and messages by load, and give links a wide first window

## The problem

The first node batched only by itself: one batch in flight for each lane, a shipping message every 5 ms and a
round every 8 ms. At 30,000 writes a second on a quiet 32-core machine it used 310 to 500 µs of CPU for each
write, and a profile was flat: task switches, wake-ups and copies, with nothing of Plait's above 2%.

## What was tried

Nine nodes, 600 writers, 8 s at 30,000/s, three runs each, old and new in turn.

| Build | Threads | Server CPU-s | Acknowledgement p99, ms | Visibility p99, ms |
| --- | --- | --- | --- | --- |
| `baseline` | 4 | 120, 98, 98 | 35, 22, 21 | 140, 119, 118 |
| `baseline` | 1 | 74, 75, 74 | 17, 16, 16 | 116, 114, 111 |
| gaps that grow with bytes written (`941eebc`) | 4 | 56, 54, 59 | 13, 13, 13 | 218, 222, 223 |
| the same | 1 | 44, 42, 44 | 13, 13, 13 | 226, 212, 220 |

Waiting up to 6 ms between batches made acknowledgements faster, because the disk had fewer syncs to queue.
Visibility under load pays 100 ms for it, out of a budget of a second. A quiet node lets a few events through
at once, and a writer that waits for each acknowledgement is exempt, since no gap can gather more from it.

Bytes were the wrong signal on one-core machines: their median CPU use was 76% in the last half minute of a
light checker run (which included a restart). The pace now also follows the share of the machine's processors that the node uses. It was not
enough to bring acknowledgement p99 under 25 ms there.

## How long the gaps may grow

With [naps](wake-ups-and-the-disk.md#naps), at 20,000 writes a second for 10 s on the same kind of machine:

| Gaps for batches, rounds and shipping, ms | Writes per server CPU-second | Acknowledgement p99, ms | Visibility p99, ms |
| --- | --- | --- | --- |
| 6, 56, 35 | 4,590 · 4,778 · 4,707 | 14 | 336 · 228 · 225 |
| 10, 56, 35 | 4,939 · 5,143 · 4,904 | 17-18 | 222 · 217 · 230 |
| 8, 80, 60 | 5,303 | 16 | 266 |
| 8, 120, 100 | 5,365 · 5,395 · 5,433 | 15-16 | 360 · 367 · 367 |

Little is gained beyond the third row, so bytes alone take the gaps to 8, 76 and 48 ms, and
[back down](cost-of-a-write.md#a-node-with-cores-to-spare) at higher loads. Fat link-time optimization gave
4,753 · 4,879 · 4,792 in the first row's place, for a build of five minutes, and was left out.

## The first load after a start was seen 7 s late

This happened in three of three fresh clusters on separate machines, and not in a second run on the same one.
The first guess was cold memory, which was real (a quarter of one machine's CPU went to finding pages for the
page cache, so fresh writes now keep only 1/32 of memory) and was not the cause. `ss` during the stall showed
links that had left BBR's start-up at 5 to 12 Mbit/s after being limited by the receiver's first window of
128 KiB. `SO_RCVBUF` would have switched off autotuning and is capped at 212 KB on a default kernel. Raising
`SO_RCVLOWAT` and lowering it again grows the buffer and does neither. At 12,000 writes a second on 24 machines
visibility p99 went from 6.7 s to 0.44 s; in-site links changed from BBR to CUBIC in the same step.

## A hog's first burst

A log could put 2 MiB in the shared lane before it was moved. On a 40 Mbit/s link that alone raised the others'
visibility p99 from 166 to 999 ms. With 384 KiB it was 274 against 243 ms, on a busier machine. So small an
allowance also moves ordinary writers now and then, so logs now move back when they calm down.

## The node's threads, and their thresholds

A node serves all connections on one thread until that is 70% busy. It then moves them to two others, and adds one
whenever those are 90% busy, up to `threads` in all. Disks and index replicas have threads of their own, and slow
look-ups run at a lower priority. A client on the node's machine uses a Unix socket.

| While | The node | It costs |
| --- | --- | --- |
| a writer sends each write as soon as the last is acknowledged | and its partner poll for up to 0.8 ms instead of sleeping, if their machines are at least half idle. It feeds the index and ships at most every 20 ms, so that fewer syncs compete with the writer's. | up to a core on each |
| a thread gets more than 7,000 small reads a second | polls there for 0.15 ms for each read, and up to 10 ms at a stretch, if its machine is less than 92% busy. Above 75% it keeps to three threads. | a core for each such thread |
| batches are 4 ms or more apart, and a session pipelines small writes and makes no calls | reads that connection only when a batch is due | up to 8 ms for its next call, and for the node's timers |
| batches are that far apart, other writes arrive more than 500 times a second, and nobody makes one call right after another | looks at its sockets once a millisecond, instead of waking for each message | up to a millisecond for each hop of an occasional call |
| 32 or more sessions are at one path | has them take turns, eight at a time on each thread, after all other work. Handshakes take turns too. | the crowd waits, mostly for itself |
| syncs of the site's own lanes take over 6 ms, and three times what the disk can do | gives other sites' lanes less of the disk's queue, down to 512 KiB | visibility is delayed first, and acknowledgements far less |

A node with one thread never polls.

## Limits of the rules between sites

- A burst from many moderate writers fills the shared lanes for a moment before they are moved, and light writers wait
  for that much: up to 4 s above.
- A backlog that fills a weak site's processors still slows its writers severalfold, as in the partition above.
- A large file is paced like any backlog, even if the receiving site has no writers. On a quiet machine that costs
  little. On a busy one a put and flush of 500 MB took up to twice as long as in 0.2.0.
- Hogs on one node share its bulk lane, so one that is awaited takes the others along.
- Moving a writer to the bulk lane affects all links, also those that keep up.
- A failed gateway, or a change of a lane's keeper, costs the bytes that were on their way a second time.
- Gateways have not been measured at more than three nodes a site. Each holds two sockets for every connection that
  crosses it, about ten for each node and remote site.
