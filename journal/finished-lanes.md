# Finished lanes stay in what a cut means, and leave what is copied and sent

## The problem

Each start of a node makes two lanes, and each change of cutter a term. Cuts name all of them, and cutters exchange whole cuts
twelve times a second. After 120 restarts of a dev cluster, the traffic between sites beside one light user was 5.1 times what it
had been (137 against 27 kB/s). Every node also kept its last 128 cuts, each a full copy.

## Options

| design | verdict |
| --- | --- |
| drop a finished lane from cuts once all sites agree on its end | Rejected on paper. An old disk can bring back more of a lane, or a cut that lacks it, and "absent" would then mean both "none" and "all". Tokens, snapshots and stored dependencies name those lanes for good. |
| reuse a lane after a restart | Rejected on paper. A disk that went back would write other bytes at the same offsets. |
| leave out what the floor has, as sessions' cuts do | Rejected on paper. The floor stands still while a site is silent, and a restored site has another. |
| name a shared base by its hash, and fetch it if it is unknown | Safe, but a new exchange that can stall, in front of every message that a restart needs. |
| **send differences from what has passed on the same connection** | Chosen. The state begins and ends with the connection, is never stored, and the node sees the same whole messages as before. |
| **and let a node's cuts share one list in memory** | Chosen too. It is made anew when a cut adds more entries to it than there can be live lanes. |

Each end remembers the furthest entry of each lane, not the last cut: a connection carries the floor and the present cut in turn.
The holdings in the cards that go to other sites are patched too. The simulation passes every message through both ends, and
compares what comes out with what went in.

## Figures

The dev cluster now has 1.4 times its first traffic (39 against 29 kB/s; one run). These are from
`plait-sim scale --nodes 9 --shards 2 --seconds 10 --retention 5 --watch shares --restarts N`:

| | no restarts | 2,000, before | 2,000, after |
| --- | ---: | ---: | ---: |
| kB/s at the median node | 274 | 881 | 307 |
| kB/s at a cutter | 300 | 7,574 | 326 |
| MB of the whole simulation | 26 | 434 | 111 |

## What I guessed wrong, and what still grows

I expected the copies of cuts to be most of the processor time too. It did not fall. A third of it was each replica checking every
lane at every tick, and another 5% its report; both now look only at lanes that have moved. What remains is the inventory: the
cutter's census and its check that the cut is complete, the choice of keepers, and each node's card. Those walk all lanes a few times a
second, and a sweep's question lists them. Ending that takes merging the stored data of finished lanes, whose addresses records name.
