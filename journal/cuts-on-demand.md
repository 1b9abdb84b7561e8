# Cuts on demand: probe a majority, and hasten the round that a call waits for

## The problem

fsspec's read took 8.0 ms, its write 16 and its `mv` 32, on a quiet site and however fast the machine. Those are one, two and four gaps between rounds.
A refresh, the opening of a session, a roundup and a publication each waited for the next paced round, and at 160 nodes or more that gap is 120 ms.

The least that the promises need is one round trip to a majority for a refresh, and for a publication the feed, a poll and a sync on a majority.

## Options

| Option | Outcome |
| --- | --- |
| No pace at all | A prototype gave 1.1 and 2.7 ms, and cost busy nodes 60% more processor time. |
| A lease for the cutter, which then answers alone | The promise would rest on clocks. Not built. |
| A fixed panel of five that hears of each cut before it is published | Three messages at any size, but three dead nodes would stop a site of 333. Not built. |
| Each node asks a majority | Kept up to five nodes. At 333 it would be 333 × 167 questions for one refresh at each node. |
| One node asks for all, through a tree | Kept above five nodes, with the tree above 24. |
| Reads at an announced position, with no cut | Not built. It would save what is left of a publication, and needs a new kind of view that stays causally closed. |

## The probe

A majority stores each cut before it is published. A node that has restarted answers only once it has caught up. So each published cut is among the newest
cuts of any majority that is asked afterwards. If the asker's published cut covers all of those, it is fresh. If not, the publication is most likely on its way, and it waits.

Whatever is unusual is left to a round: a lost message, a cutter that died after proposing, a join of rivals' cuts, another topology, a site that waits. That takes
half a heartbeat, 40 ms at a small site, and decides only when the answer comes. A probe does not count as having heard the cutter, so a node without rounds still stops reading after 0.8 s.
Vouching, and ending a session that has outlived its disks, still ask for real rounds.

The oracle had never checked a refresh. It does now, in the seeds too. Three mistakes are planted: one answer too few, a stored cut taken for a published one, and an
answer used for a later call. `on_demand.rs` catches all three, and 100 seeds catch the first two.

## Hastening

A call that waits for a position tells the lane's keeper. That feeds the index as soon as the position is sealed, and tells the cutter, whose next four rounds at most may
come early. Going through the keeper matters: a call that waits for another site's bytes starts no round until they have come.

The budget is a gap of 0.1 ms for each node of the site, times the square of the node's load in units of 10 MB/s, up to 64. Where that is over 40 ms nothing is hastened. So a site of 170 nodes
at the peak's 70 MB/s a node has no more rounds than before, and only the probes help there.

## What each gains

In the simulation, where a put takes 2.3 ms. Each caller refreshes, puts and publishes in a loop. Messages are those sent and received between nodes.

| Nodes, callers | Refresh, ms: before | probes | Publication, ms: before | probes | both | Loops a second: before | both | Messages a second at the median and the busiest node: before | both |
| --- | --: | --: | --: | --: | --: | --: | --: | --- | --- |
| 3, 1 | 6.5 | 1.6 | 7.0 | 5.6 | 5.7 | 63 | 103 | 891; 1,280 | 2,058; 2,693 |
| 34, 1 | 22 | 3.4 | 26 | 41 | 12 | 20 | 56 | 183; 1,224 | 1,173; 5,434 |
| 34, 34 | 22 | 7.1 | 26 | 41 | 12 | 678 | 1,415 | 565; 2,021 | 2,661; 9,972 |
| 170, 1 | 98 | 3.5 | 121 | 109 | 29 | 5 | 29 | 38; 879 | 376; 5,464 |
| 170, 170 | 116 | 10 | 118 | 106 | 34 | 718 | 3,816 | 161; 2,125 | 1,117; 12,194 |
| 333, 1 | 95 | 3.4 | 116 | 115 | 32 | 5 | 27 | 40; 1,466 | 246; 5,267 |
| 333, 333 | 116 | 10 | 117 | 105 | 41 | 1,407 | 6,247 | 196; 3,073 | 981; 16,532 |

The simulation's three nodes are too slow to reach the usual pace, so hastening shows nothing there. With a caller at every node of a large site, a loop costs 10 to 30% more messages than
before. A lone caller in a loop is dearer: it raises the median node's messages six to ten times. That is what the budget allows a site that has little else to do.

## What it changed besides

Opening a session used to start a round, which often took along other sessions' writes that were acknowledged and not yet published. That was never promised, and one script relied on it.
