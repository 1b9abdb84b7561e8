# Relieve a swamped node quickly

## The problem

A batch's own sync took 2.4 ms on average, and its seal 7.5 ms, so acknowledgements wait for the partner. And one slow machine in
30 kept its writers waiting for seconds: it lost one copy every 2 s, and its writers only after 10 s, a quarter at a time.

## Slow moments: nothing was kept

[A rationed third copy](the-tail-of-acknowledgements.md#spare-copies) came later.

Commit `34b84c4` has these trials. All have four batches in flight and no naps. Each cell is one run on 30 two-core
machines with noisy hosts, and gives the acknowledgement's p50 / p99 in ms.

| Change | 1,500 a second | 1,000 | 1,000, other machines | Node CPU for a write at 1,500, µs |
| --- | --- | --- | --- | --- |
| none, with a bulk lane's copies on the prompt connection | 16.3 / 113 | 13.6 / 75 | 13.2 / 67 | 267 |
| those copies on the bulk connection, as before | 15.9 / 132 | 12.4 / 40 | | 272 |
| any two of three disks, the third asked after 8 ms | 17.9 / 157 | 13.9 / 61 | 14.5 / 94 | 279 |
| look-ups at nice 10, and the index at nice 5 | 16.2 / 91 | 12.8 / 50 | 13.6 / 70 | 268 |
| shipments every 30 ms instead of 100 | 16.1 / 111 | 12.7 / 42 | | 275 |

The third disk made the median worse in all three. With a mean seal of 11 ms, a large part of all batches went to it, and that load
slowed the rest. The bare path does gain from one, on machines with far more room, so a later or rationed third copy may yet pay.
The other rows differ by less than two runs of one build do.

The trial is not safe: its third copies are in no directory and are never released. If the home node dies while an acknowledged
batch is only on that disk, nothing must take the lane for ended. Listing them instead adds a range to the directory for each.

## Slow machines

A shorter patience would not do. The delay that nodes report is an average of squares, so one stall of 150 ms keeps a node "slow"
for about 3 s by calculation, and writers that leave never come back. Nodes now also report whether they have been in a long wait for half of the
last 0.75 s, which no single short stall brings about.

Copies go first and all together, each to another node, within the cutter's budget of moves. Writers go a second later, and only if that has
not helped. Otherwise a heavy lane, passed from partner to partner, would empty each of its writers.

| Simulated, one node of eight | The last slow write began after, s: before | Now |
| --- | --- | --- |
| syncs take 80 ms | 12.3 · 12.2 · 11.9 | 1.7 · 1.9 · 1.8 |
| stopped for 70 ms of every 100 | 12.3 · 12.0 · 12.4 | 1.7 · 1.7 · 1.7 |

The simulation's patience is 2.5 s where a real cluster's is 10, so the first column is too kind.

On 30 two-core machines at 1,500 writes a second, four pairs of runs gave an acknowledgement p99 of 125 · 142 · 98 · 69 ms without
it and 102 · 96 · 84 · 57 with it. A share of a fifth instead of half gave 151 · 84 · 73 · 73. No machine stalled for seconds in
the first two pairs, so the case that it is for has been timed only in the simulation.
