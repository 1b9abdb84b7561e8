# Logs that stand still are left out of rounds, not their lanes

## The problem

While one upload filled a link of 20 Mbit/s, 20,000 short steps looked at it and wrote. At the other site an unrelated write then did
not show in 10 s, against 63 ms behind 2,000 steps. Past 8,192 held-back logs, [whole lanes stayed out](adopting-cuts.md) of rounds,
because each round paid for every such log: in the offers, the closure, the proposal, the stored cut and each copy of it.

## Options

| design | verdict |
| --- | --- |
| raise the limit | It moves the cliff, and each round still costs all logs. |
| hold back a range of logs with one entry | Cuts are stored in tokens, snapshots and batches, so their format would change. Independent logs break up the ranges. |
| let the cutter remember needs, and send only changes | The cutter would hold what no other node has, and a lost report would matter. |
| **brief rounds: keepers name the held logs that may move, and the rest stay** | Chosen. Each offer still stands alone. |

A keeper leaves a log out only if all of its open needs lie within what its own cut has of the lane. The cutter's cut covers that one,
so it either holds the log back or has those needs. Without that condition, a log that another cut had just released would go on past a
chunk that nobody had checked.

A brief round releases one generation of a chain, and never a cycle. Adoption does the rest, or a thorough round: one for each
100 µs times the held logs, and one for each call for the status. The held logs of a lane are shared between copies of a cut, and
patched on the wire and on disk.

## Figures

The unrelated write shows in 85 ms behind 20,000 steps, and in 82 ms behind 2,000 (medians of three; a debug build on a busy machine).

In the simulation, a new site fetches a chain of 40,000 logs with two chunks each, and loses its cutter on the way:

| a log is left out | needs sent after the first brief round |
| --- | ---: |
| after 8 offers without progress, unless its needs are unknown | 2,573,404 |
| after 2, also while a new keeper reads its needs again | 173,337 |

With lanes kept out it was under 80,000, and no cut held back 12,000 logs. Now a cut can hold back all of a backlog, at about six
bytes for each log in the views that watches and leases carry. That run's 181 cuts took 6.4 MB to propose, eight times my guess. The
likely cause: a proposal also carries other sites' cuts, which are further and hold nothing back, so a connection remembers those, and a
lane that is behind sends its held logs whole.

On real nodes a backlog of 128,000 sessions shows in 7.9 s against 0.3.0's 7.6, and [takes](long-files-and-pasts.md) 9.2 CPU-seconds against 6.2.

Random seeds never hold back 1,024 logs. With that limit at zero, logs left out after one offer and thorough rounds 500 ms apart, 1,998
of 2,000 passed. One failure was an expired lease and one a waiting site. Both kinds occurred without this change too; neither was traced.
