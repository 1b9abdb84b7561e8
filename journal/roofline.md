# The yardstick is a bare acknowledgement path, not a ring of streams

## The problem

The bare limit used to be a ring in which each machine sends, receives and syncs a MiB at a time. It said that a machine could move
thousands of writes a second, and nothing about how soon it could acknowledge one. So a miss could be blamed on the hosts with no
way to check.

## The options

| Yardstick | What it leaves out |
| --- | --- |
| The ring, which stays as the limit for bytes | every wake-up, small sync and message |
| A bare copy of 0.3.0's scheme: one batch in flight, one partner | nothing of the scheme, so it would excuse the scheme's own tail. Not built |
| **Chosen:** the same syncs and crossings, with the best scheme we know: batches pipelined, a second partner after 6 ms, background work at a lower priority | TLS, the index, readers and writer processes |

It takes its load from the hand-off's own plan, so a machine with a hot writer offers 2.4 times the mean, and ships that much too.
A second remote copy is really passed on by the keeper. Its result is a hand-off's result file, so one report serves both.

Stages come from the nodes' metrics, scraped before and after the window. Tracing single writes through the nodes would have needed
ids on the wire and work for each write; the histograms cost a few additions for each batch. The price is that they weigh batches
equally, so a slow batch, which holds more writes, counts too little.

## The roofline

30 two-core virtual machines, 20 s a run, at `261453c`. Percentages are of one core, on the median machine. *The rest* is mostly the
tunnel that carries the machine's traffic, and the kernel's workers.

| Writes a second for each | Bare: p99, ms | Program | The rest | Plait: p99, ms | Node | Writers and reader | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500 | 19 · 17 | 13 · 14 | 27 · 28 | | | | |
| 1,000 | 21 · 22 | 23 · 19 | 40 · 34 | 55 · 57 | 33 · 35 | 18 · 17 | 45 · 46 |
| 1,500 | 21 · 21 | 30 · 24 | 51 · 42 | 92 · 55 | 37 · 40 | 20 · 22 | 60 · 47 |
| 1,500, one remote copy | 15 | 16 | 36 | 38 | 37 | 24 | 43 |
| 2,000 | 22 · 29 | 31 · 32 | 61 · 59 | | | | |
| 3,000 | 44 | 40 | 79 | | | | |
| 4,000 | 9,962 | 40 | 92 | | | | |
| 300, mixed sizes | 24 | 25 | 51 | 57 | 32 | 10 | 62 |

- **The bare path costs about 25 points, and 0.33 ms for each write.** Two thirds of that is the network's and the kernel's, which no
  design with five crossings avoids.
- **It stops being fresh near 2,000 a second**, with the machine half busy, and saturates between 3,000 and 4,000. The bytes are not the
  roof for acknowledgements: queueing for the processor is.
- **Plait adds about 38 points at 1,000 and at 1,500.** Taking half busy as the roof, it could be fresh up to about 1,200 a second on
  these hosts at that cost, even with the bare path's scheme. For 1,500 it has to shed 15 points, and for 2,000 nearly all 38.
- **One core** is half busy with the bare path at about 750 a second.
- **Half busy proved too hopeful a roof.** [Later](runs-on-separate-machines.md) the bare path missed on one core at 600 a second, and
  Plait, still with one partner, was fresh on two only up to 500.

Where the time went at 1,500 a second, in the better run:

| Stage | Mean, p99, ms |
| --- | --- |
| due to acknowledged | 16.4, 55 |
| due to sent | 1.2, 4 |
| in the home node | 13.6, 57 |
| a batch until its own sync; until sealed | 2.4, 11; 7.5, 25 |
| acknowledged until noticed at another site | 288, 844 |
| written until sealed there; of that, after arriving | 146, 689; 14, 47 |
| sealed there until published | 145, 255 |
| noticed until read | 14, 42 |

The partner's copy takes three times as long as the node's own sync, and waiting behind one batch in flight doubles the tail again.
Visibility's mean is the two paces, of shipments and of rounds. Its tail is all in shipping.

A profile at 1,500 a second was flat. The node's main thread took 25 points (9 in the kernel), its disk threads 13 (12 in the kernel),
and the index 8. No function of the node had more than 1.7, which was `memmove`; AES had 1.2.
