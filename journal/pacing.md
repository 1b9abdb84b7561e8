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
