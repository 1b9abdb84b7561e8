# The floor: a barrier in place of pins

## The problem
Space may be freed only if no view and no record will ever name it again. Views are easy: a replica can refuse
one. Records are not. A rename names old blocks, is acknowledged by two nodes of one site, and may reach the
others hours later. Nodes restart with empty disks, and there is no consensus to lean on.

## Options
| design | why not |
| --- | --- |
| every node reports a cut, and the floor is their meet | a whole cut from each node (26 KB at 1,000 nodes), and a node that has promised more than the floor refuses a lease that moves to it |
| a rename pins its view until the floor covers the rename | overlapping renames (view 1, view 2, rename 1, view 3, rename 2, ...) never let the floor pass any of them; and the pin dies with its node |
| the view stored in each record, pinned by whoever holds the lane | a new batch format, and a cut in every rename |
| **a barrier, and a horizon** | chosen |

After all nodes refuse what lies below the bar, the records that they took before are a finite set. It is enough to
know where they end, and to free nothing until the index has them. No pin has to survive anything: a restarted node's
old lanes simply count whole.

The first horizon was each site's present cut. That deadlocks on a full site, which cannot fetch the others' new
data and so could never free its own. So an author remembers where its renames and commits end, in groups, and reports
only those that the bar has passed.

Consent is asked twice because of this schedule: a node consents, loses its disk, learns the bar from a node that has
not yet heard of it, and takes an old rename, while its consent is still counted.

Leases decide only the wish. A lost or late one costs its holder an error and never an answer, so they need no
acknowledgement, and a short call needs none at all.

## Snapshots
A snapshot is a record that names a view, so it is refused and counted exactly as a rename is. Last writer wins would
have let a concurrent create destroy a snapshot that somebody had been promised, so each has a path of its own, and
readers give the bare name to the earliest.

## Cut size
Dropping finished lanes from the nodes' own cuts needs every user of a cut to tell "retired" from "not yet seen", and so
a set of retired lanes that all sites agree on. Repair, the census and index rebuilds need the list of all lanes anyway.
For the cuts that sessions hold there is a way with no new state: leave out the lanes that equal the floor. A valid view
lies above every node's bar, and every bar above every floor, so the bar has the same offsets; a hash in `Cut::retired`
tells when it no longer does. The nodes' own cuts keep every lane, and [share the finished ones](finished-lanes.md).

## Old disks
**All from here on proved wrong, and is gone from the code.** Each option below guesses whether a disk is old, and a wrong guess
destroyed acknowledged renames. "The test must never hold for a disk that only restarted" did not hold either. See
[late-records.md](late-records.md) for what replaced it. The horizon above is now each site's own cut, and one machine may be silent.

A disk that was away while its site promised can hold the only copy of a rename. Sealing it later made the target
unreadable; scripted cases showed that for renames, commits, snapshots and a destroyed site's lane.

| how to tell such a tail | why not |
| --- | --- |
| fence each finished lane at an agreed length | a lane that no cut has yet has no entry to fence, and its id does not say when it began |
| stamp each batch with its author's bar | a new batch format, and another site's stamp says nothing of what this site has counted |
| the disk's bar does not cover the floor | misses a promise that is not yet the floor, and a disk that stored the bar just before it left; kept as a second sign, since it also works across sites |
| **a roll call after the count** | chosen. It costs three more surveys before each floor: 15 s at the default window |

The test must never hold for a disk that only restarted, whose tail may be acknowledged. Hence two numbers: a call is
"answered" only when every node has stored it. The batches stay on the disk and the pledge lists them as given up, along
with the evidence until the verdict, so each step is one atomic save.

A whole site on old disks, cut off, looks like one that lost power.

| its renames | why not |
| --- | --- |
| wait for another site | ends promise 5 for the call with which workflows commit |
| keep the bytes, and let the others fetch them back | a flush would vouch for thinned copies, and snapshots need pruned records too |
| the client sends the bytes | a resent rename must keep its order key, and every client would need the code |
| **the home node copies the bytes into the lane** | chosen |

A snapshot cannot carry its bytes, so it fails. Hearing any other site is not enough, since two may have been restored.

The first fix trusted the site's cut and its running nodes. Both were wrong guesses: a wiped site gets a forgotten cut
back from the very disk in question, and the one disk that is not old may be the one that is down. So only a cluster of one
site trusts its cut, and certainty takes every node. A site that hears nobody must still show what its disks have, as after
a power loss; a pull therefore states the puller's floor, and a node in doubt ships to none that knows more than it does.

A copy from the socket of a dead process is the same hazard without a disk. It names its process, and a holder that lists
another refuses it if it borrows below the bar.

## Batches in a keeper's memory
Promises count what disks hold, but a keeper can hold batches for seconds in memory, behind a full disk or a slow index. If
their source goes meanwhile, no promise counts them, and sealing them later can show a rename whose data is freed.

| drop them | why not |
| --- | --- |
| once, when the lane becomes an orphan | the first rule. It failed in 1 of 2,500 seeds with large renames and destroyed sites: a keeper that had not yet heard of the author took the lane for an orphan from its start. Removing the author before its site is lost does the same. |
| at each change of topology too | a wiped site changes no topology |
| when no holder lists them | a growing lane is listed without an end for 10 s |
| **when a node that sent them has restarted or left** | chosen |

## A restart during the inquest

A site that restarted while it was catching up logged "this disk is old". An empty disk's evidence says that it has been away,
the inquest cannot end before the site has caught up, and a restart applied the saved evidence to all that the disk held by then.
That was no mere message. In one script a wiped site gave up a rename whose flush it had confirmed. In another, a restored site
gave up a rename that it had acknowledged while its inquest was still reading.

| remedy | why not |
| --- | --- |
| save no evidence while there are no suspects | mends the wiped site, and not the restored one |
| count no copy on a node in doubt | a site that cannot become sure could confirm no flush |
| save the suspects, and trust the rest | a backup taken during an inquest would bring back the rest unjudged |
| **evidence and suspects for each start** | chosen |

## A flush during the inquest

A site counted every copy for a flush, also those that its inquest then gave up. With the writer's site destroyed, a flushed
rename was lost in five scripts. The window lasts as long as the site is unsure.

| which copies count | why not |
| --- | --- |
| none on a node in doubt | two sites that have restarted could not flush without the third |
| none on a node that lags the bar | most nodes of a busy site do, after any power loss |
| all, and a confirmation acquits them | another round and a save for each flush, and a record of freed data could spread |
| all but the suspects of disks known to be old | a restored site confirms before it has heard that it is old |
| **those of nodes that know as much as the asker, have saved it, and have no such suspects** | chosen |

An unsure asker can itself lack the last floor. That case remains, and the guarantees state it.

The fifth script had another cause. A restored majority became sure on another site's word, without the roll that only its
silent node had. When that node returned in a restart of the site, the others took their disks for old a second time. Staying
unsure until the node returns would stop flushes to any rebuilt site with a dead machine. So the site calls a roll from its
clock instead, which passes the earlier calls unless the clock is behind them.
