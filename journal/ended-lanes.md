# A lost site's lanes end, and nothing is let in

## The problem
A site dies with a backlog. Its lanes stop at different points, so the survivors have logs whose causes never came. They hold those back, which is right, but they also
raised an alarm and never said "caught up". The only way to silence that was `declare-lost`, which made the range vanish and so let the logs in without their causes.

Four open bugs were that one step. A delete that followed a lost rename removed the flushed file. An append was in a log and in a late file. An early session's new file
mixed with the restored one. Rules in the index had been tried for them, and none could work: without the cause's record, a write that followed from it looks like one that was meant.

## Options
| design | outcome |
| --- | --- |
| More rules in the index, and a snapshot before the declaration | What 0.8.0 did. The snapshot keeps the flushed file, but the live view is wrong, and it cannot be taken at a full site. |
| A lost range with a flag, which the index passes and the cutter does not | On paper. The batches behind the gap could then be listed. But the range must be given up for good, with a proof from every disk, and all that reads the list of losses would need the flag: sessions, flushes, sweeps and the fold. |
| The cut passes the gap, and holds every log behind it | On paper. Keepers drop a dependency once their cut has passed it, so the logs of other lanes would get in. |
| **The topology lists the lane as ended, and only the status goes by that** | Chosen. |

The survivors' cut is already a true prefix. So ending a lane changes no view, and needs no proof, snapshot or question. If a copy turns up, the logs show with their
causes. No session ends and no flush fails. The index, the keepers and the closure do not know of it. What goes by the list is small:

- The status leaves the lane's rest out of `missing`, beyond what any site that is left has published or needs for its views. That part is still a real loss.
- The cutter finds the *stranded* logs, which wait for that rest directly or through others. "Caught up", a site's flush and a restarted site do not wait for them.
- A gap in the lane holds no floor.

`--let-in` is the old declaration, and can follow at any time. Stored declarations keep their meaning.

## Early sessions
One that has seen more of a retired site than any survivor has published now ends. All that it wrote would be stranded, and the floor no longer protects what it reads. Its node keeps
the early cuts that it gave on each connection. A session that moves, and then only writes, is not found until it reads: those writes are stranded and listed.

I expected that to end [the late file's bug](bugs/views/a_late_file_that_only_one_sites_early_view_shows_keeps_its_bytes.md). It ended only the order in the test. With the rename
before the retirement the bytes were still freed, and that took a change to the floor.

## What went wrong on the way
- A restored site waited for ever for a stranded log of its own, which the lost site had told it to show. Before, the declaration had released it. An existing script found this.
- A lock's next holder waited for ever for a stranded write, so a job could not run again under the same names. A grant now skips stranded logs, and does not depend on them.
- For a moment after a retirement, the status still counted what the retired site had shown as published. A script that ran `declare-lost --yes` at once then let the logs in,
  in 3 of 8 runs. The status now goes by the topology.
- The simulator's operator now ends lanes first, and the site must catch up in that state. It then lets them in, so the last checks excuse no more than before.

## What it costs
Stranded logs stay in every cut and keep their bytes until they are let in. Batches behind a gap are in no index, so `plait lost` cannot list them, and a file that one of them
renames can be freed once somebody deletes it. A token that names the lost rest times out. A range that a survivor has published, or that a live site has lost, still lets logs in.
