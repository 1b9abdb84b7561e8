# A lane changes keeper without a pause

## The problem

On 102 and 498 machines visibility had spikes of 2 to 4 s, and on 15 a failed node cost 2.6 s. The simulation showed none of that: its connections
needed no handshake, ran at full speed from the first byte, and carried tiny writes.

`crates/sim/tests/sim/peak.rs` now ships 10 MB/s over a round trip of 150 ms. A connection there takes two round trips to open, begins with a window of ten packets, and carries at most
20 MB/s. It showed that a new keeper pays for three handshakes in turn and then for slow start, while the old one has already stopped.

The least for a planned move is no delay at all. For a failure it is about 0.95 s: 0.4 s until the node counts as down, a round trip to pull, and the usual 0.3 to 0.4 s.

## What was built

| Change | |
| --- | --- |
| **Overlap** | The old keeper goes on for 2 s, and for as long as it outruns the new one, which asks it to. The new one keeps its stream though the data is already published, since TCP needs the load. Two keepers were always harmless. |
| **An early poll** | Word of a silent node waited for the next round, which is 120 ms under load, at each of two sites. |
| **The expected rate** | A new keeper paced its backlog as if the lane had never grown. It now takes the rate from the last 2 s of its site's cuts. |
| **An inherited window** | A new stream begins with the window of the lane's last one. For 4 s it does not count as late, which moved writers to the bulk lane, and takes no second connection unless one cannot carry it. |
| **Connections opened ahead** | These followed the ring, so they were the wrong ones after any move or failure. The node that would pull now works that out from the directory, and asks the other end to open the way back. |

On paper only: the author ends the older of two streams, which makes two keepers that disagree take turns for ever; and the partner takes over after 250 ms of silence, which doubles every bursty lane.

## What each gained

The worst delay in seconds, for three seeds. `6a9a5905` has a switch for each change, and each row leaves one out. "All" lacks the last row above and the second sentence of the fourth. Without a fault the worst is 0.3 to 0.43.

| Packets of 60,000 bytes | Keeper starved | Keeper dies and returns | Author dies |
| --- | --- | --- | --- |
| None of them | 0.75, 0.75, 1.01 | 1.33, 1.34, 1.35 | 0.83 |
| All | 0.43, 0.44, 0.44 | 0.99, 0.99, 1.10 | 0.59 |
| No overlap | 0.70, 0.75, 0.93 | 1.02, 1.03, 1.10, and again at the return | 0.59 |
| No early poll | 0.43, 0.44, 0.44 | 1.09, 1.19, 1.20 | 0.83 |
| No expected rate | 0.43, 0.44, 0.44 | 1.16, 1.16, 1.28 | 0.59 |
| No inherited window | 0.43, 0.44, 0.44 | 1.02, 1.16, 1.28 | 0.59 |

| Packets of 1,500 bytes | Keeper starved | Keeper dies and returns |
| --- | --- | --- |
| None of them | 1.63, 1.65, 1.67 | 3.20, 3.27, 3.28 |
| All | 0.42, 0.45, 0.45 | 2.50, 2.52, 2.54 |
| No overlap | 1.61, 1.66, 1.67 | 5.04, 5.68, 6.39 |
| No inherited window | 0.42, 0.45, 0.45 | 1.82, 1.85, 1.86 |
| All, and not late for 4 s | 0.42, 0.45, 0.45 | 2.23, 2.23, 2.37 |
| And no second connection, at a site of seven | 0.42, 0.43, 0.45 | 1.71, 1.73, 1.83 |

So the inherited window did harm at first. It queued data behind slow start, and each rule that watches for a full link then opened another cold connection.

On 30 four-core machines at 2,100 writes a second each, a node of each site was killed for 4 s, and later one was paused as long. That is one run of 40 s each, with that commit.

| | Visibility p99 | Longest gap: killed, paused | Other seconds with a gap over 0.8 s |
| --- | --- | --- | --- |
| Without these changes | 1,016 ms | 1.89 s, 2.17 s | 7 |
| With them | 522 ms | 0.99 s, 1.50 s | 0 |

Acknowledgements stopped for 0.17 s at the kill and 0.41 s at the pause in both. Nothing was changed for those.

## Overload

At 200,000 writes a second on one machine, visibility p99 had [risen from 4.1 to 7.5 s](cost-of-one-seal.md) since 0.8.0. My guess was that keepers give way to local writers until other sites' lanes
starve, or that the index is behind. The keepers' own figures, twice a second, said no to the second: the index never waited over 26 ms. Lanes were up to 480 MB behind at their *senders*.

The earlier runs explain most of the rise. Both builds shipped 0.85 to 0.93 GB a second from the start of the load to the end of the drain, while the writers made 1.4 to 1.6. The newer one acknowledged
12% more, and about a second sooner, and visibility is timed from there. What sets that ceiling was not found.

Three rules were tried, in `6a9a5905`, on an idle 32-core machine for 6 s. Each cell has three runs. All were removed.

| | Acknowledged a second, thousands | Acknowledgement p99, s | Visibility p99, s |
| --- | --- | --- | --- |
| As before | 157, 194, 189 | 2.3, 1.1, 1.0 | 6.8, 7.6, 6.9 |
| The changes above, and a site without writers takes a backlog eagerly | 188, 178, 187 | 1.2, 1.1, 0.7 | 8.5, 8.8, 6.3 |
| And a lane always gets its author's rate | 160, 157, 166 | 1.6, 2.0, 1.5 | 7.1, 6.2, 5.3 |
| Or writers are held back from 0.4 s of index delay | 174, 186, 191 | 1.1, 0.8, 1.0 | 8.3, 6.5, 9.0 |

The third row only moves the wait back to the writers. A mount wrote, renamed and read files during all twelve runs, and its slowest call took 0.7 s.

Where the index is the limit, a node used to hold back every writer of its shared lane. It now lets those pass that write less than an eighth of the rate at which its average byte is written.
Only the simulation has shown that. Their reads still wait for the index.
