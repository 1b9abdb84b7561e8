# Stalls that one fault caused

Each has a case in `crates/sim/tests/sim/stalls.rs`.

## A keeper that cannot reach a lane's only holder
The directory says who is up as the cutter hears it, so one broken link left the lane with a keeper that could never fetch it.
A repair had the same flaw: the cutter always chose the same node.

Marking the keeper as slow, as for a partner that it cannot reach, was rejected on paper. A one-way fault between sites would
mark every keeper in turn, which moves sessions and stops repairs. The node now asks a neighbour to keep or copy the lane as
well. Two keepers were already harmless, and the request lapses when the holder answers.

## Seed 59263: never "caught up"
A cutter acknowledged another site's listings, and dropped those of nodes that its topology lacked. Idle nodes send no others, so
two new nodes counted as silent for good. A node's own directory dropped them in the same way. Both now drop only removed nodes.

## Seeds 85357 and 1000002354: no flush between healthy sites
These are one bug. The only site that had not restarted was destroyed and not retired, and a site was added. The new site's
empty disks counted as old, and all that they received as suspect until the site was sure, which took every node of the cluster.
The cure is the rule that any other site will do. Seed 85357 seemed to depend on the machine because the host's name was in a
simulated message.

## A status from before the call
The cutter answered from its last reports, so `health --strict` passed for 0.3 s after a node had stopped. It now answers when
each node has reported since the call, or counts as down. Calls have ids, so that none takes an earlier call's answer.

## A dead name server
Each look-up took 5 s inside a dial that was given 3 s, and was dropped with it. A longer limit would slow every recovery from a
partition. The look-up now outlasts its dial, and the last answer serves while a new one is slow.

## An index that never became complete
Four seeds of 120,000 were the simulator's fault: it timed index jobs when they were queued, so a healed node stayed slow for 20 s.
Two more were real. A declared loss dooms a replica that has pruned what the lost records superseded, but only its next query found
that out, by when the node with the lane to rebuild from was down. The replica is now checked when the topology arrives.

## A flush at a site below the bar
A new site that lacked data below the floor served no reads, yet confirmed flushes. Calling the operator in that seed was rejected,
since a flushed file would then need one after the loss of a single site. The site now confirms nothing until it can read.

## A replica's successor
Outcomes named only their shard, so a closed replica's last one could tell the next how far it had got, and a slow question could be
answered by the empty successor. Both gave views without some files (`replicas.rs`). Numbering the replicas would have touched every
job. A close is now answered, the next replica opens only after that, and the index itself refuses a view that it lacks.

## Waits that fed themselves
A round that fails doubles the next one's time, for slow disks, and a lost proposal was never sent again: 6 s without a cut after a
spell of lost messages. Capping the wait would starve a site whose disks are all slow, so the cutter now reminds its voters.

An empty site waits for what the others showed while that keeps coming, and took any write anywhere for progress. It now counts only
the lanes and offsets that it waits for.

A restored site on a capped link also pulls what lies beyond its goal, which in one seed was over half of the bytes. Pulling the goal
first was not built: the goal need not be closed, so a lane held at it could block the rest.
