# What a node's failure costs

A death stalled other sites' views for up to 1.4 s. The least is about 0.8 s: 0.4 s until the node counts as down, 75 ms for that word to reach the farthest site, a round trip of 150 ms
to pull the lane from its partner, and two or three rounds.

| Change | Why |
| --- | --- |
| A session waits 140 ms for a pong, not 200. | With the 60 ms before its ping and a new connection, a paused node cost over 0.3 s. |
| Nodes open ahead the connections that a failover needs. | Each direction has its own, so a new keeper's pull and its answer waited for two handshakes in turn. So did a node that had come back. |
| The cutter polls and sends digests as soon as a node falls silent. | Each waited for a heartbeat of 80 ms. |
| Another site takes a new cutter's word once the old one has been silent for 250 ms, if it lists that as down. | It was ignored for 500 ms, and takes over after 400. |
| A flush that lacks copies has them repaired at once. | With one remote copy, flushes failed for the 30 s before a repair. They still wait for the dead node's whole share. |

My first guess was that a new cutter's listings were held back after its first digest had been ignored. That happens only to heavy news. The simulation showed no stall at all,
since its connections between nodes need no handshake.

The longest gaps in ms, from `plait bench table DIR failover --rate 3000 --seconds 9 --writers 60`. These are single runs of an optimised debug build at 2,100 writes a second, on a
machine with a load of 30 or more. The second to fourth changes were not timed apart, and the first is in both runs.

| | Acknowledgements | Visibility before | Visibility after |
| --- | ---: | ---: | ---: |
| A node dies and comes back | 139, 153 | 949 | 781 |
| A node pauses | 273, 275 | 711 | 831 |
| The cutter dies and comes back | 162, 138 | 1,404 | 685 |
| The cutter pauses | 267, 275 | 970 | 827 |

With `bench/failover.py DIR --rate 3000`, at a load of 150, a mount's slowest call took 0.38, 0.36, 0.48 and 0.81 s in those four cases, and 0.30 s with no fault.

Nothing was changed for overload. While the index is 0.9 s behind, a node still holds back every writer of its shared lane.
