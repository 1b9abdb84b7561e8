# Placement: one more instance of the protocol for each set of sites

**Problem.** Every byte went to every site. Controlled data could not stay in its country, scratch cost six copies, and no site could be smaller
than the data. The constraint was to change neither what counts as a copy nor what a flush needs, since [hollow copies](hollow-copies.md) did, and lost data.

Only the chosen option of each part below was built. The others were rejected by reading the code.

## What is placed

- *Names everywhere, bytes at some sites* makes hollow copies the normal case, and shows every name to every site.
- *A lane for each set of sites* breaks whole-cut dependencies, adoption, the census, snapshots and the floor. Each assumes that every site gets every lane.
- **A zone**, a second instance of the protocol on some sites, changes none of them. Its price is that causality stops at its edge, and an idle cost for each zone.

## How a machine runs several

- *Child processes* need sockets passed before the handshake, or a proxy after it. A pause or a kill would have to reach each, and caps and the space limit would need messages.
- **Nodes in one process** share the port, the handshake, the threads and a counter of space. A connection names its zone after the handshake.

## Sites have other ids within a zone

The first plan kept the cluster's ids and only left sites out. But the protocol takes a higher id for a later site, when it decides who may speak for a
restarted site's past. Adding Arden to a zone of Brisk and Corvel would have broken that. And a retired id never returns, so a site that was taken away could not be
added again. So a site's id in a zone is its place in the order of joining, and a zone's topology counts its versions from 1. The state machine sees only cases that
the simulation already covers. Ids are translated where connections open.

## A site that is restored to before the placement

It cannot know, and must take writes while cut off. They then sit in lanes that also carry other containers' writes.

| Option | Why not |
| --- | --- |
| Refuse writes to unwritten containers while a site waits | It ends promise 5 for every cluster, also those that place nothing. |
| A lane for each container while a site waits | A node's two lanes are assumed in many places, and a lane that never ships is "missing" at the other sites. |
| Ship nothing until the site has caught up | Two sites that wait need each other's data. It also does not say what to do with the lane afterwards. |
| Ship the batches thinned | Thinning keeps the index, which has the names. |

**Choice: two small rules.** Every connection begins with its sender's topology, and lanes go only to those who ask. So a node has the asker's placement before it
ships, with no state and no wait. And whatever leaves a site passes one filter, which empties the chunks of placed containers and zeroes their blocks, at the same offsets.
The writes stay as ordinary files of the default zone at that one site, so `plait lost` only has to list them. This gives up "a lane's bytes are the same on every disk" for
those chunks. If their site loses both its copies, they are gone.

A node may refuse the topology that it is offered: its own can have a higher version, from a stale deployment directory. The first version of the filter went only by the
node's own topology, and then leaked. Now a node also remembers every container that a member has said is placed.

Batches had to gain one field: the log of each staged block. Without it, the blocks of a large put could not be told from a neighbour's.

## Two sites that are both restored

They look like two sites that lost power before the change, and those must flush to each other. The first version called that unfixable. But a copy of a directory has other
inodes, so most restores can be told from a power cut.

| When does a site hold back all shipping? | Cost | Verdict |
| --- | --- | --- |
| After any restart, until it hears a site that kept running, or all | A power cut at two sites while the third is down needs an operator. A placed container waits for a site outside its list. | No |
| After a restore that it notices | In clusters that place nothing, two restored sites beside a lost third no longer recover each other unaided, as they are promised to. | No |
| The same, but only the lanes with writes to containers that were unwritten in the backup | A waiting site cannot ask its index which those are, and one held lane fails every flush. It also misses a site that was taken away. | No |
| **After a restore that it notices, if it knows of any placement** | `vouch`, where a site is restored and every site that was not is down. A power cut costs nothing. | Chosen |

The same wait ends the revoked reader at a container's only site. The node's greeting carries one more bit, so one restored site beside a sound one waits no longer than before.

**What is left has no fix.** Take a backup of Arden and Corvel from before the cluster's first placement. In one run nothing is ever placed, Brisk is lost, and both are restored: a flush of a new
container must reach Corvel. In the other, that container was placed at Arden and Brisk after the backup, and Brisk is cut off: it must not. Every file and message at those two sites is the same in both runs.
The same holds for two rolled-back snapshots against two power cuts. Only a new file from the operator separates the runs, and the manual asks for one.

## An upload that is given up

It leaves blocks at every site, and no record. Searching all lanes for its container would take `place` as long as the data is large. Instead a lane's first staged block of each container adds
a directory hint, which shows nothing and makes the index say "written". Uploads that a release before 0.12.0 took have none.

## A forked topology

A restarted site waited for the highest version that another site had named, even one that it refuses for lacking a placement. Sites that kept running went on beside that version, so now a restarted one does too, once it has seen and refused it.

## Placing races with a first write

Checking and then placing would hide a write that came between. So the command first closes the container at every running node, checks again, and only then places it.

## Taking a site away

It is closed and proved as for `retire`, and then deletes its directory. The first version deleted whenever the topology said that the site had left. That loses
acknowledged writes: a site that is restored to before it left takes writes, hears the news, and deletes them. Now a node deletes only if its own disk says that it was closed.
Any other runs on as a lone site that serves only `plait lost`, until the operator passes `--delete-old-copies`. Deleting by the files' times, or once the lone site's cut
showed nothing new, was rejected: one leans on clocks, and with the other the first node to delete can take away the rest's majority.

`--force` at first skipped every check and had the site delete. With one site dead, replacing both in one command then made the healthy one delete the last copy of flushed data.
Now `--force` still tries the proof, needs another site that serves, and leaves the copies where the proof fails.

Deleting those copies was at first a second meaning of `--force`, so [repeating the command destroyed them](bugs/operator/repeating_place_deletes_no_last_copy.md).

## Caps

Equal fixed shares would halve the ordinary containers' rate at the first placement. Instead each node reports the sum of all its zones' demands to each zone's cutter. All cutters
then find about the same level, and the node divides its ration among its zones. No message changed.

## A leak outside the lanes

`clear-history CONTAINER/PATH` puts a path in the policy, which goes to every site. For a placed container it now goes to that zone's nodes only. The policy passes from the main zone
to the others and never back, also because a zone of one site would otherwise confirm the acts of a revoked administrator.

## Measured

`bench/placement.py`, once, with a debug build, three nodes a site, on a 32-core machine with a load average near 100.

| Placements | An idle node's processor time | Its own memory | Threads |
| ---: | ---: | ---: | ---: |
| 0 | 2.1% of a core | 13 MiB | 21 |
| 1 | 3.1% | 15 MiB | 32 |
| 8 | 8.4% | 26 MiB | 113 |

| 300 puts of 4 KiB in turn, with a round trip of 40 ms | Acknowledged: p50, p99 | Read at the other site: p50, p99 |
| --- | --- | --- |
| An ordinary container | 2.4, 8.2 ms | 29.4, 40.3 ms |
| A placed one | 2.1, 7.9 ms | 30.2, 46.8 ms |

**A wrong guess.** A node first judged whether a new site was too small by its own disk, times the size of its site. With one file, one node of three held nothing, and let the site in. It now goes by the cut.
