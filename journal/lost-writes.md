# Keeping and listing the writes that do not show

## The problem

Four known ways to lose data had no fix in place: the write's cause was lost, or only a person could decide. In each, the bytes were on disk
and nothing could read them, or they were freed a window later. Python also dropped files whose `close` it took for a failure.
The rule is now that such a write is kept, listed by `plait lost`, and can be copied out.

Only the chosen designs were built. The others were ruled out on paper, so they have no numbers.

## Reading what is held back

| Option | Outcome |
| --- | --- |
| A view with the held logs in `View::ahead`, and a watch between it and the cut | It needs no new query, and gives whole files. But a view that has a given-up rename makes the replica rebuild, and a held put is invisible under a later one that shows. |
| **Read the records, and fold each session's alone** | No view ever has them. The same code serves void writes and puts with lost bytes. A held append comes out without the file before it, as in a late file. |

Held logs were first meant for administrators. Any reader can already pin a view with them in `ahead`, so a check would have protected nothing,
and would have kept a container's owner from her own data. The right to read the container is enough.

A log that is merely on its way must not be listed. The client has no timer, and a record's time says nothing of how long it has waited. So the
status decides: the log is withheld, stranded, dropped, or has stood still for 2 s. A multi-part change that was never finished is in none of those.

## Finding them

There is no row by log, and notes of void writes may be missing. So a listing reads all of the container's rows, and looks closer only at paths with a write through an open
file or a held position, or at all once something is declared lost. A row for each log's paths would cost every write, for a command that is rare.

A void write is one that `Judge` keeps with the view as its floor, and that the fold does not apply. The first makes sure that no copy names a
block which some floor has freed. The second avoids another definition of "void".

## Void writes from earlier releases

0.8.0 freed their bytes. If a site took those for live it would seek them, list them as missing and fail its flushes.

| Option | Outcome |
| --- | --- |
| Keep but never seek void bytes | It changes what counts as a copy, and a full site would never fetch them. |
| Store the floor at the upgrade | It differs between sites, and a new or wiped one has none. |
| Number new logs from 2^32 | It hides a format in an id, and lengthens every row. |
| A second `ToFile` variant | Every match would need both. |
| **One byte before the encoded change** | The same at every site and after a rebuild. It costs a byte for each write through an open file. |

## What may be freed

Each rule must be monotonic: once bytes are freed, no later record may make them live.

- A wrong guess: free a write whose own session had deleted the file. The delete can be pruned under another session's put, and the write would then count as
  kept. The rule is also needless, since a mount keeps a file that it has unlinked on its own machine.
- A write in a late file is freed at its old path, or deleting the late file would make no room. Departures are never pruned, so that holds.
- A dismissal frees a write only if its file has ended. Freeing those that only lost to a rewrite was built (`fbe8b19e`) and taken out: a late truncation
  can admit them again. Their file exists, so its next rewrite or delete frees them.
- A dismissal frees nothing that is held back, since that may yet show.

A dismissal by a void truncation would have needed no new record. But it empties the live file after a mere rewrite, or once the end is declared lost.

## A void write under later records

At first a void write ended "as if it had applied". So a logger that opened its log again after `ESTALE`, and rotated it, lost its append, as did one
whose path became a directory. Whoever replaces a file has not seen a void write, so now only a dismissal ends it.

That rule is not monotonic. A write can show, be overwritten and be freed, and then turn void by a put that arrives with an older key.

| Option | Outcome |
| --- | --- |
| Count such writes as live | The site would seek freed bytes, and fail its flushes. |
| Go by the notes of the status | A note can be missing, and each dying write would cost a look-up. |
| **Archived blocks** | A second list in each sweep. Holders keep those blocks and never seek them, so what a copy is and what a flush needs stay as they were. |

The put, delete or rewrite that made the write void keeps its row, and so does the record that began its file. The first attempt lacked the second, and
seed 239 took a pruned beginning for one that was declared lost. With those rows the status can also check its notes, and no longer lists a write that applied.

The tests are `a_void_write_outlasts_all_that_follows_at_its_path`, `test_a_void_write_outlasts_the_next_use_of_its_path`,
`a_write_in_the_late_file_of_an_undone_rename_is_not_listed` and `the_status_never_lists_a_write_that_applied_once_its_file_is_gone`.

## Unsaved files

| Option | Outcome |
| --- | --- |
| A reserved container, as for snapshots | The node must switch containers within a log, and quotas and vouchers go by the session's. |
| A hidden folder | Every listing, watch and rename needs a filter, and a missed one shows the bytes. |
| **A record that the index stores in a second container** | The node treats it as any write. Nothing that reads the first container can meet it, and no snapshot keeps it. |

Counting them fully against the quota broke `abandoned_write_uses_none_of_the_quota`: a job that fails after 6 of 10 MiB could not run again. Not counting them
lets a writer fill the disks. So they get as much room again as the quota, and count beyond that.

## Authors

A log's first chunk names its user. That makes one entry, for the shard of the log's number, and one row under the container's name, so that a limited reader learns
no other container's users. A row in every shard would save a request, and multiply the cost of a short session by the number of shards.
Replicas from before 0.9.0 get the rows of old logs only when they are rebuilt.

## What a first user found

- An id stayed while its group grew, and a dismissal by id took the group's present time. So it gave up writes that had arrived since the copy.
  The id now ends in the time of the last write. Failing for an old id was the other option, but a job that still runs would make every id old.
- A stranded rename names bytes of the lost site, and an ended lane declares none lost, so its copy timed out. The client now passes on the ranges that the status
  lists for ended lanes. Leaving out all beyond the cut would need no argument, and would also drop bytes that the site has behind a gap.
- Unsaved files were read from the view alone, so one in a held log was not listed. It still counts against no quota, like the rest of that log.

One more void write left the list: it had lost to a rewrite, its writer then truncated the file, and a rename followed. The rename admits that writer's writes, so the write passed for one that it
had taken along. Now a rename that has seen the rewrite takes none. Seed 78 at `e09dba67` led to it.

## Still open

- A put that arrives later than freeing can add to an entry a write that had shown and was freed. The copy then fails. Dismissing the entry's id with that write's time in it leaves the rest.
- A full site that took a void write without its bytes no longer fetches them once the path is written anew. It reads them from the other sites.
- Batches behind a gap are not indexed, so their writes are not listed until the gap is declared lost.
- A held rename that names bytes of a dead site cannot be copied until the lane has ended.
- A dropped rename's copy needs the bytes of the file at its old path.
- Each 4 MiB of a copy reads all records of its path again.
- After a declaration, the status gives only the number of lost bytes that writes name, and not their containers.
